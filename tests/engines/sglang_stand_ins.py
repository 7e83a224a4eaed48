"""Stands in for packages that SGLang imports, does not use for text, and cannot load on a CPU."""

import sys
from importlib.machinery import ModuleSpec
from unittest.mock import MagicMock

from transformers.utils import is_torchvision_available

LACKING = (
    *("torchvision", "vllm", "xgrammar", "soundfile", "python_multipart", "openai_harmony"),
    "sglang.srt.multimodal.exact_gpu_image_preprocess",
)


class StandIns:
    def find_spec(self, name, *_):
        return ModuleSpec(name, self, is_package=True) if name.startswith(LACKING) else None

    def create_module(self, spec):
        names = {"__name__": spec.name, "__version__": "1", "StructuralTag": dict}
        return MagicMock(__spec__=spec, __path__=[], **names)

    def exec_module(self, module):
        pass


is_torchvision_available()  # which is cached, so transformers never meets the stand-in
sys.meta_path.insert(0, StandIns())

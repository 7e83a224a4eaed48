"""SGLang's own server, with stand-ins for pinning memory and for the kernel that copies pages.

Its processes are spawned, so each imports this file.
"""

import sys

import torch
from engines import sglang_stand_ins  # noqa: F401 (before SGLang)
from sglang.launch_server import run_server
from sglang.srt.mem_cache.pool_host import common, mha
from sglang.srt.server_args import prepare_server_args


def copy_pages(src_layers, dst_layers, src_indices, dst_indices, page_size):
    for source, target in zip(src_layers, dst_layers, strict=True):
        target[dst_indices] = source[src_indices]


mha.transfer_kv_direct = copy_pages
common._cuda_host_register = lambda *_, **__: None
torch.cpu.Stream.synchronize = torch.cpu.Event.elapsed_time = lambda *_: 1.0

if __name__ == "__main__":
    run_server(prepare_server_args(sys.argv[1:]))

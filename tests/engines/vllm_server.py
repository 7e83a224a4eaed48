"""`vllm serve` on the CPU, driven over HTTP as its users drive it."""

import json
import os
import re
import signal
import subprocess
import sys
import time
from pathlib import Path
from typing import NamedTuple

import requests

BLOCK = 32
START_LIMIT_S = 600
CPU_ONLY = {
    "VLLM_TARGET_DEVICE": "cpu",
    "VLLM_CPU_OMP_THREADS_BIND": "nobind",
    "OMP_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",  # or speculation raises the thread count of torch too, mid-run
    "TORCHDYNAMO_DISABLE": "1",
    "VLLM_NO_USAGE_STATS": "1",
    "DO_NOT_TRACK": "1",
    "VLLM_HOST_IP": "127.0.0.1",
    "VLLM_LOOPBACK_IP": "127.0.0.1",
    "GLOO_SOCKET_IFNAME": "lo",
    "VLLM_SERVER_DEV_MODE": "1",  # the endpoints for resets and weight updates
}


class Answer(NamedTuple):
    reused: int
    logprobs: list  # of the five likeliest tokens, at each position


class Server:
    def __init__(self, cluster, model, transfer, log_path, *options, env=()):
        port = cluster.address().rpartition(":")[2]
        command = ["setpriv", "--pdeathsig", "TERM"]  # it ends with the tests, however they end
        command += [sys.executable, Path(sys.executable).with_name("vllm")]  # whoever installed it
        command += ["serve", model, "--enforce-eager"]
        command += f"--host 127.0.0.1 --port {port} --served-model-name model".split()
        command += f"--dtype float32 --max-model-len 1024 --block-size {BLOCK}".split()
        command += ["--kv-cache-memory-bytes", str(128 << 20), "--enable-prompt-tokens-details"]
        command += ["--kv-transfer-config", json.dumps(transfer)] if transfer else []
        command += options
        self._url = f"http://127.0.0.1:{port}"
        self._log_path = log_path
        with log_path.open("w") as log:
            self.process = subprocess.Popen(
                command,
                env=os.environ | CPU_ONLY | dict(env),
                stdout=log,
                stderr=log,
                start_new_session=True,
            )
        cluster.callback(self.stop)

    @property
    def log(self):
        return self._log_path.read_text()

    def wait_ready(self):
        deadline = time.monotonic() + START_LIMIT_S
        while "Application startup complete" not in self.log:
            assert self.process.poll() is None and time.monotonic() < deadline, self.log
            time.sleep(0.5)

    def stop(self):
        self.process.terminate()
        try:
            self.process.wait(60)
        except subprocess.TimeoutExpired:
            os.killpg(self.process.pid, signal.SIGKILL)
            raise

    def post(self, path, **body):
        response = requests.post(self._url + path, json=body, timeout=120)
        response.raise_for_status()
        return response

    def complete(self, prompt, model="model", **extras):
        reply = self.post(
            "/v1/completions",
            model=model,
            prompt=prompt,
            max_tokens=4,
            temperature=0,
            logprobs=5,
            ignore_eos=True,
            return_tokens_as_token_ids=True,
            **extras,
        ).json()
        reused = (reply["usage"]["prompt_tokens_details"] or {}).get("cached_tokens", 0)
        return Answer(reused, reply["choices"][0]["logprobs"]["top_logprobs"])

    def metric(self, pattern):
        """The sum of the series that begin so."""
        lines = requests.get(f"{self._url}/metrics", timeout=120).text.splitlines()
        return sum(float(line.rpartition(" ")[2]) for line in lines if re.match(pattern, line))

    def extend(self, prompt, tokens):
        """The prompt and its greedy continuation."""
        body = {
            "max_tokens": tokens,
            "temperature": 0,
            "ignore_eos": True,
            "return_token_ids": True,
        }
        reply = self.post("/v1/completions", model="model", prompt=prompt, **body).json()
        return prompt + reply["choices"][0]["token_ids"]

    def wait_for_offloads(self):
        """A pause returns once the connector has no operation open."""
        self.post("/pause?mode=wait&clear_cache=false")
        self.post("/resume")

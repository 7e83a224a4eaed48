#!/usr/bin/env bash
# Installs kvpact and the peers it is compared with into vendor/peers/, which git ignores.
# Needs python3 and micromamba. Afterwards:
#   vendor/peers/venv/bin/python -m benchmarks.compare --help
set -euo pipefail
cd "$(dirname "$0")/../.."
home=vendor/peers

command -v micromamba >/dev/null || {
    echo "micromamba is needed for valkey-server: see https://mamba.readthedocs.io" >&2
    exit 1
}
# rdma-core brings libibverbs, which Mooncake links even when it uses only TCP.
[ -d $home/conda ] || micromamba create -q -y -p "$PWD/$home/conda" -c conda-forge openssl rdma-core
scripts/install-valkey

python3 -m venv $home/venv
$home/venv/bin/pip install -q -e '.[valkey]' \
    hiredis matplotlib mooncake-transfer-engine-non-cuda==0.3.13.post1 numpy psutil redis torch==2.13.0

"""A real API server, scheduler and controller manager, with `helm` and `kubectl` to drive them."""

import json
import subprocess
from pathlib import Path

from cluster import eventually

ROOT = Path(__file__).parents[2]
TOOLS, CHART = ROOT / "build/kubernetes/bin", ROOT / "deploy/helm/kvpact"
HOST, PORT = "10.77.0.1", 6443
NAMESPACE, RELEASE = "cache", "kvpact"
TIED = ("setpriv", "--pdeathsig=KILL")  # to the thread that starts it
CONTROLLERS = (
    *("disruption", "garbagecollector", "persistentvolume-binder", "pvc-protection"),
    *("root-ca-cert-publisher", "statefulset"),
)


def tool(folder, name, *arguments, given=None):
    """It sees no configuration but that in `folder`. Raises CalledProcessError."""
    environment = {"HOME": str(folder), "KUBECONFIG": str(folder / "kubeconfig")}
    command, text = [TOOLS / name, *arguments], json.dumps(given)
    done = subprocess.run(command, input=text, env=environment, capture_output=True, text=True)
    try:
        done.check_returncode()
    except subprocess.CalledProcessError as error:
        error.add_note(done.stdout + done.stderr)
        raise
    return done.stdout


class ControlPlane:
    def __init__(self, stack, folder, etcd_address):
        self._stack, self._folder = stack, folder
        key, certificate, tokens = folder / "key", folder / "certificate", folder / "tokens"
        request = [
            "openssl",
            "req",
            "-x509",
            "-newkey",
            "rsa:2048",
            "-nodes",
            "-subj",
            "/CN=test",
            "-addext",
        ]
        names = f"subjectAltName=IP:{HOST}", "-keyout", key, "-out", certificate
        subprocess.run([*request, *names], check=True, capture_output=True)
        tokens.write_text("for-tests,admin,admin,system:masters\n")
        server = {"server": f"https://{HOST}:{PORT}", "certificate-authority": str(certificate)}
        context = {"cluster": "test", "user": "test", "namespace": NAMESPACE}
        config = {
            "clusters": [{"name": "test", "cluster": server}],
            "users": [{"name": "test", "user": {"token": "for-tests"}}],
            "contexts": [{"name": "test", "context": context}],
            "current-context": "test",
        }
        (folder / "kubeconfig").write_text(json.dumps(config))
        self._start(
            "kube-apiserver",
            *(f"--etcd-servers=http://{etcd_address}", "--service-cluster-ip-range=10.78.0.0/24"),
            *(f"--bind-address={HOST}", f"--advertise-address={HOST}", f"--secure-port={PORT}"),
            f"--token-auth-file={tokens}",
            *(f"--tls-cert-file={certificate}", f"--tls-private-key-file={key}"),
            *(f"--service-account-key-file={key}", f"--service-account-signing-key-file={key}"),
            *("--service-account-issuer=test", "--authorization-mode=RBAC"),
            "--disable-admission-plugins=TaintNodesByCondition",
        )
        eventually(lambda: self.allows("get", "--raw=/readyz"), 120)
        shared = f"--kubeconfig={folder / 'kubeconfig'}", "--leader-elect=false", "--secure-port=0"
        self._start("kube-scheduler", *shared)
        controllers = f"--controllers={','.join(CONTROLLERS)}"
        self._start(
            "kube-controller-manager", *shared, controllers, f"--root-ca-file={certificate}"
        )

    def kubectl(self, *arguments, given=None):
        return tool(self._folder, "kubectl", *arguments, given=given)

    def allows(self, *arguments, given=None):
        try:
            self.kubectl(*arguments, given=given)
        except subprocess.CalledProcessError:
            return False
        return True

    def get(self, *what):
        return json.loads(self.kubectl("get", *what, "--output=json"))

    def create(self, *objects):
        self.kubectl("create", "-f-", given={"apiVersion": "v1", "kind": "List", "items": objects})

    def install(self, values, *flags):
        tool(self._folder, "helm", "upgrade", "-i", RELEASE, CHART, "-f-", *flags, given=values)

    def uninstall(self):
        tool(self._folder, "helm", "uninstall", RELEASE)

    def _start(self, name, *flags):
        with (self._folder / f"{name}.log").open("w") as log:
            command = [*TIED, TOOLS / name, *flags]
            process = subprocess.Popen(command, env={}, stdout=log, stderr=log)
        self._stack.callback(self._stack.enter_context(process).kill)

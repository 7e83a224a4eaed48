"""A stand-in for the kubelet, which runs the pods that a real control plane gives it.

A pod is a network namespace with a new address. A container is a mount namespace in it, with the
pod's volumes, a read-only root and no capabilities. Commands, variables, probes and hooks all come
from the pod's spec. This machine's kvpact stands for the image, so containers keep its user.
"""

import base64
import http.client
import json
import re
import shlex
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from functools import reduce
from itertools import count
from pathlib import Path

from kubernetes.control_plane import HOST, PORT, TIED

GAP_S = 0.5


class Kubelet(ExitStack):
    def __init__(self, plane, folder):
        super().__init__()
        self._plane, self._folder, self._pods, self._numbers = plane, folder, {}, count(10)
        self._threads, self._ending = self.enter_context(ThreadPoolExecutor(32)), threading.Event()
        self.callback(self._ending.set)
        self._jobs = [self._threads.submit(self._follow)]

    def pods(self):
        """The latest of each name. Raises whatever has gone wrong with any."""
        for job in [job for job in self._jobs if job.done()]:
            job.result()
        return {pod.name: pod for pod in list(self._pods.values())}

    def _follow(self):
        while not self._ending.wait(GAP_S):
            for found in self._plane.get("pods")["items"]:
                uid = found["metadata"]["uid"]
                if uid in self._pods:
                    self._pods[uid].is_deleted = "deletionTimestamp" in found["metadata"]
                elif "nodeName" in found["spec"]:
                    pod = Pod(self._plane, found, next(self._numbers), self._folder / uid)
                    self._pods[uid] = pod
                    self._jobs.append(self._threads.submit(pod.run, self._ending))


class Pod(ExitStack):
    def __init__(self, plane, found, number, folder):
        super().__init__()
        self.name, self.machine = found["metadata"]["name"], found["spec"]["nodeName"]
        self.ip = f"{HOST.rpartition('.')[0]}.{number}"
        self.is_deleted = self.is_ready = self.has_ended = False
        self.process = self.hook_status = None
        self._plane, self._folder, self._link = plane, folder, f"pod{number}"
        self._found = found | {"status": {"podIP": self.ip}}
        (self._container,) = found["spec"]["containers"]
        self._volumes, self._environments, self._network = {}, {}, ""

    def probe(self, kind):
        """The status and the text of the answer."""
        probe = self._container[f"{kind}Probe"]
        ports = {port["name"]: port["containerPort"] for port in self._container["ports"]}
        port, timeout_s = ports[probe["httpGet"]["port"]], probe["timeoutSeconds"]
        try:
            with closing(http.client.HTTPConnection(self.ip, port, timeout_s)) as connection:
                connection.request("GET", probe["httpGet"]["path"])
                return (reply := connection.getresponse()).status, reply.read().decode()
        except OSError as error:
            return 0, str(error)

    def run(self, ending):
        spec, container = self._found["spec"], self._container
        with self:
            self._make_network()
            self._volumes = {volume["name"]: self._make(volume) for volume in spec["volumes"]}
            everyone = *spec.get("initContainers", ()), container
            self._environments = {each["name"]: self._variables(each) for each in everyone}
            for first in everyone[:-1]:
                assert self._start(first).wait() == 0, f"{first['name']} of {self.name} has failed"
            while not self.is_deleted:
                if not self.process or self.process.poll() is not None:
                    self.process, has_started = self._start(container), False
                if ending.wait(GAP_S):
                    return
                has_started = has_started or self.probe("startup")[0] == 200
                self._report(has_started and self.probe("readiness")[0] == 200)
            hook = self._start(container, container["lifecycle"]["preStop"]["exec"]["command"])
            self.hook_status = hook.wait(120)
            self.process.terminate()
            assert self.process.wait(60) == 0
        self._plane.kubectl("delete", "pod", self.name, "--force", "--wait=false")
        self.is_ready, self.has_ended = False, True

    def _report(self, is_ready):
        if is_ready != self.is_ready:
            ready = {"type": "Ready", "status": str(is_ready)}
            ready["lastTransitionTime"] = "2000-01-01T00:00:00Z"  # so minReadySeconds are over
            status = json.dumps({"status": {"phase": "Running", "conditions": [ready]}})
            self._plane.kubectl("patch", "pod", self.name, "--subresource=status", "-p", status)
            self.is_ready = is_ready

    def _make_network(self):
        holding = ["unshare", "--net", "sh", "-c", "echo; exec sleep infinity"]
        holder = self._spawn(holding, stdout=subprocess.PIPE)
        holder.stdout.readline()
        self._network = f"--net=/proc/{holder.pid}/ns/net"
        for command in (
            f"ip link add {self._link} type veth peer eth0 netns {holder.pid}",
            f"ip link set {self._link} master pods up",
            f"nsenter {self._network} ip address add {self.ip}/24 dev eth0",
            *(f"nsenter {self._network} ip link set {link} up" for link in ("lo", "eth0")),
        ):
            subprocess.run(command.split(), check=True)

    def _make(self, volume):
        """Returns the volume's folder."""
        plane = self._plane
        if claim := volume.get("persistentVolumeClaim"):
            name = plane.get("pvc", claim["claimName"])["spec"]["volumeName"]
            return plane.get("pv", name)["spec"]["local"]["path"]
        (folder := self._folder / volume["name"]).mkdir(parents=True)
        for source in () if "emptyDir" in volume else volume["projected"]["sources"]:
            if token := source.get("serviceAccountToken"):
                account = self._found["spec"]["serviceAccountName"]
                files = {token["path"]: plane.kubectl("create", "token", account)}
            else:
                files = plane.get("configmap", source["configMap"]["name"])["data"]
            for name, text in files.items():
                (folder / name).write_text(text)
        return str(folder)

    def _start(self, container, hook=None):
        variables = self._environments[container["name"]]
        words = [*container["command"], *container.get("args", ())]
        words = [re.sub(r"\$\((\w+)\)", lambda found: variables[found[1]], word) for word in words]
        steps = [["mount", "-t", "tmpfs", "tmpfs", "/srv"]]
        for mount in container["volumeMounts"]:
            assert mount["mountPath"].startswith("/srv/")
            options = "bind,X-mount.mkdir" + ",ro" * mount.get("readOnly", False)
            steps.append(["mount", "-o", options, self._volumes[mount["name"]], mount["mountPath"]])
        steps += [["mount", "-o", "remount,bind,ro", path] for path in ("/srv", "/")]
        steps.append(["exec", *TIED, "--bounding-set=-all", "--inh-caps=-all", *(hook or words)])
        script = " && ".join(map(shlex.join, steps))
        command = ["nsenter", self._network, "unshare", "--mount", "sh", "-c", script]
        return self._spawn(command, env=variables, cwd="/")

    def _variables(self, container):
        variables = {"KUBERNETES_SERVICE_HOST": HOST, "KUBERNETES_SERVICE_PORT": str(PORT)}
        variables["PATH"] = f"{Path(sys.executable).parent}:/usr/bin:/bin"
        for variable in container["env"]:
            name, source = variable["name"], variable.get("valueFrom", {})
            if field := source.get("fieldRef"):
                variables[name] = reduce(dict.get, field["fieldPath"].split("."), self._found)
            elif wanted := source.get("secretKeyRef"):
                secret = self._plane.get("secret", wanted["name"])["data"]
                if wanted["key"] in secret or not wanted["optional"]:
                    variables[name] = base64.b64decode(secret[wanted["key"]]).decode()
            else:
                variables[name] = variable["value"]
        return variables

    def _spawn(self, command, **options):
        process = self.enter_context(subprocess.Popen([*TIED, *command], **options))
        self.callback(process.kill)
        return process

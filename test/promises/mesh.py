"""Controls the processes of one devnet, and records every fault and command in events.jsonl."""

import json
import os
import select
import shutil
import signal
import subprocess
import time
import urllib.request

COMMAND_TIMEOUT_SECONDS = 90
KEY_FILES = ("node.key", "node.key.backup", "signer.key", "directory.json")


class Mesh:
    def __init__(self, directory, nuvola):
        self.directory, self.nuvola = directory, nuvola
        manifest = json.loads((directory / "devnet/devnet.json").read_text())
        self.network_file, self.rpc_url = manifest["network_file"], manifest["rpc_url"]
        self.processes = {os.path.basename(process["data_dir"]): process for process in manifest["processes"]}
        self.nodes = {name: process for name, process in self.processes.items() if process["role"] == "node"}
        self.pidfds = {name: os.pidfd_open(process["pid"]) for name, process in self.processes.items()}
        arguments = self.processes["bridge-0"]["argv"]
        self.source_arguments = arguments[arguments.index("--source") : arguments.index("--link")]
        self.events = open(directory / "events.jsonl", "w", buffering=1)

    def record_event(self, event, **fields):
        self.events.write(json.dumps({"time": time.time(), "event": event, **fields}) + "\n")

    def has_exited(self, name, timeout=0):
        return bool(select.select([self.pidfds[name]], [], [], timeout)[0])

    def send_signal(self, names, number):
        self.record_event(number.name, names=list(names))
        for name in names:
            if self.has_exited(name):
                self.record_event("unexpected_exit", name=name)
            else:
                signal.pidfd_send_signal(self.pidfds[name], number)

    def kill_processes(self, names):
        self.send_signal(names, signal.SIGKILL)
        for name in names:
            if not self.has_exited(name, COMMAND_TIMEOUT_SECONDS):
                raise TimeoutError(f"{name} still runs {COMMAND_TIMEOUT_SECONDS} s after SIGKILL")
            os.close(self.pidfds.pop(name))

    def start_processes(self, names, *extra_arguments):
        for name in names:
            process = self.processes[name]
            with open(process["log_file"], "a") as log:
                child = subprocess.Popen([*process["argv"], *extra_arguments], stdout=log, stderr=log)
            self.pidfds[name] = os.pidfd_open(child.pid)
        self.record_event("start", names=list(names))

    def back_up_disks(self, names):
        """Copies the directories of paused processes, as a snapshot of the file system would."""
        self.send_signal(names, signal.SIGSTOP)
        for name in names:
            shutil.copytree(self.processes[name]["data_dir"], self.directory / "backups" / name)
        self.send_signal(names, signal.SIGCONT)

    def restore_disks(self, names):
        self.record_event("replace_disks", names=list(names))
        for name in names:
            shutil.rmtree(self.processes[name]["data_dir"])
            (self.directory / "backups" / name).rename(self.processes[name]["data_dir"])

    def erase_disks(self, names):
        """Leaves only each process's identity."""
        self.record_event("replace_disks", names=list(names))
        for name in names:
            for entry in os.scandir(self.processes[name]["data_dir"]):
                if entry.name not in KEY_FILES:
                    (shutil.rmtree if entry.is_dir() else os.remove)(entry.path)

    def cut_links(self, names, other_names):
        """Drops all packets between the addresses of two sets of processes."""
        one_side, other_side = (", ".join(self.processes[name]["address"].split(":")[0] for name in side) for side in (names, other_names))
        self.drop_packets(names, f"ip saddr {{{one_side}}} ip daddr {{{other_side}}}", f"ip saddr {{{other_side}}} ip daddr {{{one_side}}}")

    def set_bridge_filter(self, names):
        """Cuts the bridge off from those nodes. It sends from the clients' address, which nft cannot tell apart."""
        addresses = [self.processes[name]["address"] for name in names]
        url = (self.directory / "devnet/data/bridge-0.control").read_text().strip() + "/faults"
        faults = json.dumps({"drop_to": addresses, "drop_from": addresses}).encode()
        urllib.request.urlopen(urllib.request.Request(url, faults, method="PUT"), timeout=COMMAND_TIMEOUT_SECONDS).close()

    def isolate_signer(self, name):
        self.drop_packets([name], "ip daddr " + self.processes[name]["address"].split(":")[0])

    def drop_packets(self, names, *matches):
        rules = "".join(f"{match} drop; " for match in matches)
        table = f"table ip promise_check {{ chain input {{ type filter hook input priority 0; {rules}}}; }}"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        self.record_event("cut", names=list(names))

    def heal_links(self):
        subprocess.run(["nft", "delete", "table", "ip", "promise_check"], check=True)
        self.record_event("heal")

    def run_command(self, label, *arguments):
        """Runs nuvola with arguments, and returns the JSON that it has printed, or {}."""
        start_time = time.time()
        result = subprocess.run(
            ["timeout", str(COMMAND_TIMEOUT_SECONDS), self.nuvola, *arguments, "--network", self.network_file],
            capture_output=True,
            text=True,
            cwd=self.directory,
            env={**os.environ, "HOME": str(self.directory)},
        )
        report = json.loads(result.stdout) if result.stdout.startswith("{") else {}
        self.record_event("command", label=label, start_time=start_time, exit_code=result.returncode, report=report, log=result.stderr[-600:])
        return report

"""A container's command as a plain process, with a folder of its own in place of its file system."""

import os
import re
import shutil
import subprocess
from collections import defaultdict
from pathlib import Path

from processes import HOST, Processes, free_port

# The image's user. Where this runs as root, a container can write only where it could in the image.
USER = 10001 if os.geteuid() == 0 else None


def put(path: Path, content: str, is_writable: bool = False) -> None:
    """Writes a file in one step. One that is only read is as a Secret's is, under an `fsGroup`."""
    draft = path.with_name("draft")
    draft.write_text(content)
    draft.chmod(0o440 if USER and not is_writable else 0o600)
    if USER:
        os.chown(draft, USER if is_writable else 0, USER)
    draft.rename(path)


class Site:
    """Moves one bank's addresses to this machine."""

    def __init__(self, name: str, processes: Processes) -> None:
        self.name, self.processes = name, processes
        self.ports: defaultdict[int, int] = defaultdict(free_port)
        self.probes: list[str] = []

    def address(self, port: int) -> str:
        return f"{HOST}:{self.ports[port]}"


class Container:
    def __init__(self, site: Site, part: str, arguments: list[str], variables: dict[str, str]) -> None:
        self.site, self.arguments, self.name = site, arguments, f"{site.name}-{part}"
        self.root = site.processes.folder / self.name
        self.variables = {name: str(self.path(value)) for name, value in variables.items()}

    def path(self, inside: str) -> Path:
        return self.root / inside.lstrip("/")

    def mount(self, inside: str, is_writable: bool, shared: Path | None = None) -> Path:
        folder = shared or self.path(inside)
        folder.mkdir(parents=True, exist_ok=True)
        if USER and is_writable:
            shutil.chown(folder, USER, USER)
        if shared:
            self.path(inside).parent.mkdir(parents=True, exist_ok=True)
            self.path(inside).symlink_to(shared)
        return folder

    def describe(self, bank: str) -> None:
        """Gives it its bank.toml, with every folder and address moved."""
        bank = bank.replace('"/var/lib/', f'"{self.root}/var/lib/')
        bank = re.sub(r'"[\w.-]+:(7\d00)"', lambda it: f'"{self.site.address(int(it[1]))}"', bank)
        additions = {"cosigner": {"listen": 7400}, "node": {"peer_listen": 7100, "api_listen": 7200}}
        for table, listeners in additions.items():
            section = bank.split(f"\n[{table}]\n")[1].split("\n[")[0]
            for name, port in listeners.items():
                if not re.search(rf"^ *{name} =", section, re.MULTILINE):
                    line = f'{name} = "{self.site.address(port)}"'
                    bank = bank.replace(f"\n[{table}]\n", f"\n[{table}]\n{line}\n")
        bank = bank.replace("\n[cosigner]\n", "\n[cosigner]\nshares_machine = true\n")
        put(Path(self.variables["EPOCHAL_BANK"]), bank)

    def start(self) -> None:
        self.process = self.site.processes.start(
            self.name, ["epochal", *self.arguments], self.variables, USER
        )

    def show(self, paper: str) -> str:
        """The paper, or nothing if it has not been written."""
        assert self.process.poll() is None, f"{self.name} has stopped"
        words, variables = (
            ["epochal", "bank", "show", paper],
            self.site.processes.environment | self.variables,
        )
        return subprocess.run(
            words, env=variables, user=USER, group=USER, capture_output=True, text=True
        ).stdout

    def said_after(self, words: str) -> str | None:
        found = re.search(rf"{words} (\S+)", self.site.processes.log(self.name))
        return found[1] if found else None

"""Generates the protobuf messages during the build, which needs protoc in PATH."""

import glob
import subprocess

from setuptools import setup
from setuptools.command.build_py import build_py


class BuildWithMessages(build_py):
    def run(self) -> None:
        super().run()
        outputs = [f"--python_out={self.build_lib}", f"--pyi_out={self.build_lib}"]
        subprocess.run(["protoc", "--proto_path=proto", *outputs, *glob.glob("proto/onelog/v1/*.proto")], check=True)


setup(cmdclass={"build_py": BuildWithMessages})

"""docs/how-to/three-clouds.md shows deploy/spotmesh.yaml, and what its commands print."""

import re

import yaml

from tests.support.guide import REPOSITORY_DIRECTORY, run_script

GUIDE = (REPOSITORY_DIRECTORY / "docs/how-to/three-clouds.md").read_text()


def join_blocks(language):
    return "".join(re.findall(rf"```{language}\n(.*?)```", GUIDE, re.DOTALL))


def test_yaml_blocks_are_the_shipped_configuration():
    expected = yaml.safe_load((REPOSITORY_DIRECTORY / "deploy/spotmesh.yaml").read_text())
    assert yaml.safe_load(join_blocks("yaml")) == expected


def test_commands_print_the_plan_that_the_guide_shows(tmp_path):
    (tmp_path / "deploy").symlink_to(REPOSITORY_DIRECTORY / "deploy")
    printed_lines = {line.rstrip() for line in run_script(join_blocks("sh"), tmp_path).splitlines()}
    assert set(join_blocks("text").splitlines()) <= printed_lines

import pytest

pytest.register_assert_rewrite("tests.system.rig", "tests.hostile.target")

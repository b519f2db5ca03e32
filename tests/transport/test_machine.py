import pytest

from headrace.transport.machine import RAM_BYTES, limiting_cgroups, machine_bytes


@pytest.mark.parametrize(
    ("line", "files", "expected"),
    [
        ("0::/job/step", {"job/step/memory.max": "max", "job/memory.max": "4096"}, 4096),
        ("0::/as/the/host/sees/it", {"memory.max": "8192"}, 8192),
        ("4:memory:/job\n3:cpu:/other", {"memory/job/memory.limit_in_bytes": "1024"}, 1024),
        ("4:memory:/", {"memory/memory.limit_in_bytes": "9223372036854771712"}, RAM_BYTES),
        ("", {}, RAM_BYTES),
    ],
)
def test_the_tightest_cgroup_limit_counts(tmp_path, line, files, expected):
    texts = {"proc/self/cgroup": line} | {f"sys/fs/cgroup/{name}": text for name, text in files.items()}
    for name, text in texts.items():
        (tmp_path / name).parent.mkdir(parents=True, exist_ok=True)
        (tmp_path / name).write_text(text + "\n")
    assert machine_bytes(tmp_path) == expected


def test_the_tasks_of_one_job_have_the_same_limiting_cgroups_and_another_jobs_do_not(tmp_path):
    def of(job, task):
        (group := tmp_path / "sys/fs/cgroup" / job / task).mkdir(parents=True)
        (group / "memory.max").write_text("max\n")
        (group.parent / "memory.max").write_text("4096\n")
        (tmp_path / "proc/self/cgroup").write_text(f"0::/{job}/{task}\n")
        return limiting_cgroups(tmp_path)

    (tmp_path / "proc/self").mkdir(parents=True)
    assert of("job_1", "task_0") == of("job_1", "task_1") != of("job_2", "task_0")

from headrace.storage.etcd import custody


def test_no_note_is_written_in_a_directory_that_is_moved_into_place_while_the_log_is_measured(
    tmp_path, monkeypatch
):
    own, other = tmp_path / "keeper", tmp_path / "other"
    for each in own, other:
        (each / "etcd/member/wal").mkdir(parents=True)
    measure = custody.measure_log

    def measure_and_move(*arguments):
        extent = measure(*arguments)
        own.rename(tmp_path / "astray")
        other.rename(own)
        return extent

    monkeypatch.setattr(custody, "measure_log", measure_and_move)
    custody.Custody(own / "etcd", 0).keep(1)
    assert (tmp_path / "astray/etcd.custody").exists() and not (own / "etcd.custody").exists()

from headrace.core.attendance import FinalAttendance
from headrace.core.books import FIGURES_KEY, Books
from headrace.core.layout import Layout, Member
from headrace.core.records import Bundle, Contribution, Decision, Joined, Lost, Page, Version


def version(number, stager, trainer):
    bundle = Bundle(100 + number, stager, 1, [Contribution(trainer, number, 8, 0.5)], 4, 64, b"")
    return Version(Decision(number), [bundle], 0.0)


def busy_books():
    books = Books(layout=Layout(3, ((Member(7, "a", "x:1", "x:2"), Member(5, "b", "y:1", "y:2")),)))
    for entry in (
        *(Joined(7, "stager", "a"), Joined(5, "stager", "b"), Joined(9, "feeder", "c")),
        Page(9, 1, b"", {"offered": 12, "holding": 3}, [0, 1], [1], False),
        *(version(1, 7, trainer=30), version(2, 5, trainer=20), Lost(9)),
    ):
        books.enter(entry)
    return books


def test_a_new_keeper_reads_the_same_books_with_the_oldest_trainer_first():
    books = busy_books()
    read = Books.unpack(books.pack())
    assert read == books
    assert list(read.last_applied) == [30, 20]


def test_pages_and_versions_change_only_the_figures():
    books = busy_books()
    before = books.pack()
    books.enter(Page(7, 1, b"", {"holding": 4}, [], [], False))
    books.enter(version(3, 7, trainer=30))
    assert [key for key, value in books.pack().items() if value != before[key]] == [FIGURES_KEY]


def test_the_attendance_has_each_ranks_latest_life_and_each_names_latest_gradient():
    books = busy_books()
    books.enter(Page(9, 2, b"", {}, [1, 2], [], False, failed_ranks=(0,), trainers=((30, "t"), (40, "idle"))))
    books.enter(Version(Decision(3), version(3, 7, trainer=30).bundles, 5.0))
    books = Books.unpack(books.pack())
    final = FinalAttendance.unpack(books.attendance.at_close(books.applied_at))
    assert list(final.unfinished_ranks(declared=4)) == [1, 2, 3]
    assert final.trained_at == {"t": 5.0}

!> Puts arrays that gfortran passes alike: empty copies, and `a(0:*)`. Two of the refused puts have no `stat`.
program empties
    use headrace
    use iso_fortran_env, only: int64
    implicit none

    type :: particle
        real :: x = 0, v = 0
    end type
    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    type(particle), allocatable :: dust(:)
    real :: rows(4, 6) = 1
    character(300) :: message
    integer :: stat, cells

    allocate (dust(0))
    call out%open()
    call out%put(0, "x", dust%x, kind="told", empty=size(dust) == 0, stat=stat)
    if (stat /= HEADRACE_OK) error stop "told"
    call out%put(0, "x", dust%x, "y", rows(1, 1:0), kind="beside", stat=stat)
    if (stat /= HEADRACE_OK) error stop "beside"
    call out%put(0, "x", dust%x, kind="ragged", offsets=[0_int64, 0_int64], stat=stat)
    if (stat /= HEADRACE_OK) error stop "ragged"
    call out%put(0, "x", 2*dust%x, stat=stat, errmsg=message)
    call expect("`empty=")
    cells = 1 + command_argument_count()  ! so the interior has the extent -1, as `a(4, *)` has
    call out%put(0, "x", rows(:, 2:cells - 1), kind="interior", empty=cells < 3, stat=stat)
    if (stat /= HEADRACE_OK) error stop "interior"
    call out%put(0, "x", rows(:, 2:cells - 1), stat=stat, errmsg=message)
    call expect("`empty=")
    call output(rows)
    dust = [particle(), particle()]
    call out%put(1, "x", dust%x, kind="told", empty=size(dust) == 0, receipt=receipt)
    do while (.not. out%staged(receipt))
    end do
    call out%close()

contains

    subroutine output(a)
        real, intent(in) :: a(0:3, 0:*)
        call pass_on(a)
    end subroutine

    subroutine pass_on(a)
        real, intent(in) :: a(..)
        call out%put(0, "a", a, "t", 1.0, stat=stat, errmsg=message)
        call expect("its last bound")
        call out%put(0, "a", a, "b", a, empty=.false., stat=stat, errmsg=message)
        call expect("its last bound")
        call out%put(0, "a", a, "y", rows(:, 1), component_axes=[1, 0], stat=stat, errmsg=message)
        call expect("its last bound")
        call out%put(0, "a", a, component_axes=[1], offsets=[0_int64, 4_int64], stat=stat, errmsg=message)
        call expect("its last bound")
        call out%put(0, "a", a, offsets=[0_int64, 6_int64], stat=stat, errmsg=message)
        call expect("offsets")
        call out%put(0, "a", a)
        call out%put(0, "a", a)
    end subroutine

    subroutine expect(words)
        character(*), intent(in) :: words
        if (stat /= HEADRACE_BAD_ARGUMENT .or. index(message, words) == 0) error stop words//", not: "//message
        message = ""
    end subroutine
end program

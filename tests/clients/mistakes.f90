!> Makes mistakes that the compiler cannot see. The last has no `stat`.
program mistakes
    use headrace
    use iso_fortran_env, only: real128
    implicit none

    type :: particle
        real :: x = 0, v = 0
    end type
    type :: wave
        complex :: psi(6) = (1, 2)
    end type
    type(wave) :: state
    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    type(particle) :: dust(6)
    real :: phi(4, 6) = 1
    class(*), allocatable :: anything(:)
    character(4) :: words(6) = "word"
    character(300) :: message
    integer :: stat, step

    allocate (anything(6), source=1.0)
    call out%open()
    call put_assumed_sizes(phi, phi, phi, phi)
    call out%put(0, "phi", phi, "fields", stat=stat, errmsg=message)
    call expect("`kind=`")
    call out%put(0, "phi", phi, "note", "text", stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "phi", phi, "note", words(1), kind="notes", stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "words", words, "phi", phi, stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "dust", dust, stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "any", anything, stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "mask", phi > 0, stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "quad", real(phi, real128), stat=stat, errmsg=message)
    call expect("Give an array of real")
    call out%put(0, "phi", phi, "u", phi, component_axes=[1], stat=stat, errmsg=message)
    call expect("an entry for each field")
    call out%put(0, "phi", phi, ragged=[1], stat=stat, errmsg=message)
    call expect("Give `offsets`")
    call out%put(0, stat=stat, errmsg=message)
    call expect("at least one field")
    call out%declare("mesh", tile=[2, 2], halo=[1], stat=stat, errmsg=message)
    call expect("Say what the `halo` has")
    call out%declare("mesh", tile=[2, 2], halo=[1], edge="mirror", stat=stat, errmsg=message)
    call expect("Give `edge`")
    call out%declare("mesh", tile=[2, 2], halo=[1], edge="repeat")
    call out%put(0, "phi", phi, kind="mesh", origin=[0.0, 1.0], stat=stat, errmsg=message)
    call expect("Give `origin`")
    call out%declare("short", tile=[2, 2], origin=[0, 0, 0], stat=stat, errmsg=message)
    call expect("`origin` and `axes` as many")
    call out%put(0, "phi", phi, kind="short", stat=stat, errmsg=message)
    call expect("Correct the declaration")
    call out%declare("part", tile=[2, 2], halo=[1], periodic=[.true.], origin=[0, 6], stat=stat, errmsg=message)
    call expect("split among ranks")
    call out%declare("first", tile=[2, 2], halo=[1], periodic=[.true.], origin=[0, 0], stat=stat, errmsg=message)
    call expect("split among ranks")
    call out%declare("unplaced", tile=[2], halo=[1], periodic=[.true.])
    call out%put(0, "id", [1, 2], kind="unplaced", origin=[0], stat=stat, errmsg=message)
    call expect("split among ranks")
    call out%put(0, "id", [1, 2], kind="unplaced", part=0, stat=stat, errmsg=message)
    call expect("only with `target_after`")
    call out%declare("lines", tile=[2], axes=[1])
    call out%declare("line", tile=[2], axes=[1])
    call out%declare("line", tile=[8])
    call out%put(0, "phi", phi, kind="lines", component_axes=[1], stat=stat, errmsg=message)
    call expect("and not both")
    call out%put(0, "phi", phi, kind="line", component_axes=[1], stat=stat, errmsg=message)
    call expect("as large as its tile")
    call out%put(0, "re", state%psi%re, kind="wave", stat=stat, errmsg=message)
    call expect("`real(state%psi)`")
    call out%put(0, "psi", state%psi, "re", state%psi(:)%re, kind="wave", complex_arrays=1, stat=stat, errmsg=message)
    call expect("`real(state%psi)`")

    call out%put(0, "phi", phi, kind="default", receipt=receipt)
    do while (.not. out%staged(receipt))
    end do
    do step = 1, 3
        call out%put(step, "phi", dble(phi))
    end do
    call out%close()

contains

    subroutine put_assumed_sizes(from_one, from_zero, from_below, from_two)
        real, intent(in) :: from_one(4, *), from_zero(0:3, 0:*), from_below(-2:*), from_two(2:*)
        call pass_on(from_one, "default")
        call pass_on(from_below, "default")
        call pass_on(from_two, "default")
        call pass_on(from_zero, "default")
        call out%declare("tiles", tile=[2, 2])
        call pass_on(from_zero, "tiles")
        call out%put(0, "phi", from_one(:, :6), kind="bounded")
    end subroutine

    !> Hides the assumed size from the compiler, which would refuse it.
    subroutine pass_on(array, kind)
        real, intent(in) :: array(..)
        character(*), intent(in) :: kind
        call out%put(0, "phi", array, kind=kind, stat=stat, errmsg=message)
        call expect("its last bound")
    end subroutine

    subroutine expect(words)
        character(*), intent(in) :: words
        if (stat /= HEADRACE_BAD_ARGUMENT .or. index(message, words) == 0) error stop words//", not: "//message
        message = ""
    end subroutine
end program

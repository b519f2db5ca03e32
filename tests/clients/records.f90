!> Puts components of records where they lie. The test gives it too little stack for a copy of one.
program records
    use, intrinsic :: iso_fortran_env
    use headrace
    implicit none

    type :: charge
        integer(int8) :: sign
        real :: size
    end type

    type :: particle
        integer :: id
        real(real64) :: x, v(3)
        type(charge) :: q
        real, allocatable :: history(:)
    end type

    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt, receipts(2)
    type(headrace_selection) :: parts(4), unset
    type(particle) :: p
    type(particle), allocatable :: particles(:), cells(:, :)
    type(charge), allocatable :: crowd(:)
    type(charge) :: q
    complex, allocatable :: psi(:)
    complex :: z
    integer :: i, stat, corners(1, 2) = reshape([0, 3], [1, 2])
    character(200) :: message

    allocate (particles(6), crowd(4000000))
    do i = 1, 6
        particles(i) = particle(i, 10*i, [1, 2, 3] + 100*i, charge(int(-i, int8), 0.5))
    end do
    cells = reshape(particles, [3, 2])
    psi = cmplx([1, 2, 3], [4, 5, 6])
    parts = [headrace_component("id", p, p%id), headrace_component("x", p, p%x), headrace_component("v", p, p%v(3:1:-2)), &
             headrace_component("sign", p, p%q%sign)]

    call out%open()
    call put_particles(particles(2::2), "section")
    call put_particles(particles(1:0), "none")
    call out%put(0, "re", psi, "im", psi, "plain", [7, 8, 9], "id", particles(5), kind="complex", components= &
                 [headrace_component("im", z, z%im), headrace_component("re", z, z%re), parts(1)])
    call out%declare("mesh", tile=[3, 2], axes=[2, 3])
    call out%put(0, "v", cells, kind="mesh", components=[headrace_component("v", cells(2, 2), cells(2, 2)%v)], receipt=receipt)
    do while (.not. out%staged(receipt))
    end do

    call out%put(0, "x", particles, stat=stat, errmsg=message)
    call refused("needs a `headrace_component`")
    call out%put(0, "x", particles, components=[headrace_component("x", p, particles(1)%x)], stat=stat, errmsg=message)
    call refused("a component of it")
    call out%put(0, "x", particles, components=[headrace_component("x", p, 2*p%x)], stat=stat, errmsg=message)
    call refused("a component of it")
    call out%put(0, "x", particles, components=[headrace_component("x", p, p%q)], stat=stat, errmsg=message)
    call refused("a component of it")
    call out%put(0, "x", particles, components=[headrace_component("x", particles, particles(1)%x)], stat=stat, errmsg=message)
    call refused("one record")
    do i = 1, 2
        call out%put(0, "x", particles, components=[headrace_component("x", p, p%history)], stat=stat, errmsg=message)
        call refused("no pointer or allocatable")
        p%history = [1.0]
    end do
    call out%put(0, "x", crowd, components=parts(2:2), stat=stat, errmsg=message)
    call refused("of the type")
    call out%put(0, "size", [1d0], components=[headrace_component("size", q, q%size)], stat=stat, errmsg=message)
    call refused("the whole records")
    call out%put(0, "x", particles, components=[parts(2), parts(2)], stat=stat, errmsg=message)
    call refused("no two the same")
    call out%put(0, "x", particles, components=[parts(2), unset], stat=stat, errmsg=message)
    call refused("one of the put's fields")

    call out%declare("boxes", tile=[3], target_after=1)
    call out%put(0, "x", cells, kind="boxes", components=parts(2:2), origins=corners, receipts=receipts, part=1)
    if (any(receipts%first /= [0, 1]) .or. any(receipts%kept /= 1)) error stop "a box has a wrong receipt"
    call out%put(0, "x", cells(:, 1:0), kind="boxes", components=parts(2:2), origins=corners(:, 1:0))
    call out%put(0, "x", cells, kind="boxes", components=parts(2:2), origins=corners, stat=stat, errmsg=message)
    call refused("an `origin` of its own")
    call out%put(1, "x", [1, 2], kind="boxes", origins=[0, 3], stat=stat, errmsg=message)
    call refused("a column for each box")
    call out%put(1, "x", [1, 2], kind="boxes", origins=corners, receipts=receipts(:1), stat=stat, errmsg=message)
    call refused("and as many")
    call out%put(1, "x", [1, 2], kind="boxes", origins=corners, component_axes=[0], stat=stat, errmsg=message)
    call refused("instead of `component_axes`")

    crowd%size = 1
    call out%declare("crowd", bunch=size(crowd))
    call out%put(0, "size", crowd, kind="crowd", components=[headrace_component("size", q, q%size)], receipt=receipt)
    if (receipt%offered /= 1) error stop "the crowd was not put"
    if (any(particles%id /= [(i, i=1, 6)]) .or. size(cells, 1) /= 3) error stop "harmed"
    call out%close()

contains

    subroutine put_particles(some, kind)
        type(particle), intent(in) :: some(:)
        character(*), intent(in) :: kind
        call out%put(0, "id", some, "x", some, "v", some, "sign", some, kind=kind, components=parts)
    end subroutine

    subroutine refused(words)
        character(*), intent(in) :: words
        if (stat /= HEADRACE_BAD_ARGUMENT .or. index(message, words) == 0) error stop words//" is not in: "//message
    end subroutine
end program

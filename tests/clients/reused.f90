!> Puts results that go with no call to `free` that the library sees. The tests load it by `dlopen`, as f2py would.
subroutine reused() bind(c)
    use headrace
    implicit none

    type(headrace_producer) :: out
    type(headrace_field) :: fields(2)
    character, parameter :: names(2) = ["e", "f"]
    real, target :: a(8, 8), v(8), own(8)
    real, allocatable, target :: u(:)
    character(200) :: message
    integer :: i, stat

    a = 1
    call out%open()
    do i = 1, 2
        v = i
        fields(i) = headrace_field(names(i), matmul(a, v))
    end do
    call out%put(0, fields, stat=stat, errmsg=message)
    if (stat /= HEADRACE_BAD_ARGUMENT .or. index(message, "`matmul`") == 0) error stop "an overwritten product was taken"
    call out%put(0, [headrace_field("e", filled(8))], stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "a small result was taken"
    call out%put(0, [headrace_field("e", filled(2**24))], stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "a large result was taken"

    ! These look somewhat alike, and are sound.
    allocate (u(8), source=0.0)
    own = 0
    fields = [headrace_field("own", own), headrace_field("u", u)]
    do i = 1, 2
        own = i
        u = i
        call out%put(i, fields, "lasting")
        call out%put(i, [headrace_field("e", own), headrace_field("f", own), headrace_field("g", u)], "twice")
        call out%put(i, [headrace_field("e", matmul(a, v)), headrace_field("f", matmul(a, own))], "products")
    end do
    call out%close()

contains

    function filled(count)
        integer, intent(in) :: count
        real, allocatable :: filled(:)
        allocate (filled(count), source=7.0)
    end function
end subroutine

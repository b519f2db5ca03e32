!> Puts that look somewhat like those of results.f90, and must be taken.
program sound
    use headrace
    implicit none

    type :: particle
        real :: x, v
    end type
    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    type(headrace_field) :: lasting(4), other
    type(particle), allocatable, target :: nobody(:)
    real, allocatable, target :: u(:), heat
    real, target, save :: time
    real, target :: dt
    integer :: step, stat

    allocate (nobody(0), u(1), heat)
    u = 0
    dt = 0.5
    call out%open()

    ! An empty temporary is freed like any other.
    call out%put(0, [headrace_field("x", nobody%x), headrace_field("v", 2*nobody%v)], "particles")
    call out%put(0, [headrace_field("u", pack(u, u > 0))], "hot")

    call make_and_drop(10)
    lasting = [headrace_field("u", u), headrace_field("time", time), headrace_field("heat", heat), headrace_field("dt", dt)]
    call make_and_drop(5000)
    do step = 1, 3
        u = step
        time = step*dt
        heat = step + 7
        call out%put(step, lasting, receipt=receipt)
    end do

    dt = 0.25  ! on the stack, like an expression that has been overwritten
    call out%put(4, lasting, stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "an old value was sent"
    other = headrace_field("dt", dt)
    dt = 0.125  ! before the field's first put
    call out%put(4, [lasting(:3), other], stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "an old value was sent at first"
    do while (.not. out%staged(receipt))
    end do
    call out%close()

contains

    !> As in the steps of a program that puts only now and then.
    subroutine make_and_drop(times)
        integer, intent(in) :: times
        real, allocatable, target :: work(:)
        integer :: i
        do i = 1, times
            allocate (work(i))
            other = headrace_field("work", work)
            deallocate (work)
        end do
    end subroutine
end program

!> Puts what has no variable. Every value is its step.
program results
    use headrace
    implicit none

    type :: particle
        real :: x, v
    end type
    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    type(particle), allocatable :: nobody(:)
    real :: a(2, 2) = 0.5, u(2)
    integer :: step

    allocate (nobody(0))
    call out%open()
    do step = 0, 1
        u = step
        call out%put(step, "x", nobody%x, "v", 2*nobody%v, "u", pack(u, u < 0), "none", u(1:0), kind="empty")
        call out%put(step, "result", filled(2, 1.0*step), "product", matmul(a, u), "other", matmul(2*a, u/2), &
                     "number", (step + 0.5) - 0.5, "sum", sum(u)/2, "list", [u(1), u(2)], "is_late", step > 0, &
                     receipt=receipt)
    end do
    do while (.not. out%staged(receipt))
    end do
    call out%close()

contains

    function filled(count, value)
        integer, intent(in) :: count
        real, intent(in) :: value
        real, allocatable :: filled(:)
        allocate (filled(count), source=value)
    end function
end program

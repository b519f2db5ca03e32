!> Sound puts of fields that begin at one address, in the main thread and in another.
program shared
    use headrace
    use omp_lib, only: omp_get_thread_num
    implicit none

    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    real, allocatable, target :: u(:), shrinking(:)

    allocate (u(4), shrinking(2**20), source=0.0)  ! before the thread's stack, and so above it
    call out%open()
    call both_fields_are_read_at_their_puts(0)
    !$omp parallel num_threads(2)
    if (omp_get_thread_num() == 1) then
        call an_array_shrinks_in_place(shrinking)
        call both_fields_are_read_at_their_puts(2)
    end if
    !$omp end parallel
    do while (.not. out%staged(receipt))
    end do
    call out%close()

contains

    subroutine both_fields_are_read_at_their_puts(step)
        integer, intent(in) :: step
        type(headrace_field) :: whole, edge
        edge = headrace_field("u", u(1:1))
        u = step + 1
        whole = headrace_field("u", u)
        call out%put(step, [edge], "edge")
        u = step + 2
        call out%put(step + 1, [whole], "whole", receipt=receipt)
    end subroutine

    !> As in a program that makes its fields in every step, and puts only now and then.
    subroutine an_array_shrinks_in_place(x)
        real, allocatable, target :: x(:)
        type(headrace_field) :: unused
        unused = headrace_field("x", x)
        x = [1.0]
        call out%put(1, [headrace_field("x", x)], "shrunk")
    end subroutine
end program

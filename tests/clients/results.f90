!> Puts what has no variable, and so is gone by the time of the put.
program results
    use headrace
    use iso_fortran_env, only: compiler_options
    implicit none

    type(headrace_producer) :: out
    type(headrace_receipt) :: receipt
    type(headrace_field) :: lasting, many(2000)
    real, allocatable, target :: u(:), brief(:)
    character(200) :: message
    integer :: step, i, stat

    allocate (u(2), source=-1.0)
    lasting = headrace_field("u", u)
    call out%open()

    call out%put(0, [headrace_field("e", filled(2, 7.0)), headrace_field("u", u)], "freed", stat=stat, errmsg=message)
    if (stat /= HEADRACE_BAD_ARGUMENT .or. index(message, "`(f())`") == 0) error stop "a small result was taken"
    call out%put(0, [headrace_field("e", filled(2**24, 7.0))], "freed", stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "a large result was taken"
    do i = 1, size(many)
        many(i) = headrace_field("e", filled(2, 7.0))
    end do
    do i = 1, size(many)
        call out%put(0, many(i:i), "freed", stat=stat)
        if (stat /= HEADRACE_BAD_ARGUMENT) error stop "one of many results was taken"
    end do

    do step = 0, 1
        allocate (brief(2), source=1.0*step)  ! perhaps where a result was
        u = step
        call out%put(step, [lasting, headrace_field("brief", brief), headrace_field("e", (filled(2, 1.0*step))), &
                            headrace_field("half", step + 0.5), headrace_field("next", step + 1.0)], receipt=receipt, &
                     stat=stat, errmsg=message)
        if (stat /= HEADRACE_OK) then  ! the compiler has used a number's place again
            if (index(compiler_options(), "-fstack-reuse=all") == 0) error stop "an expression was refused"
            if (index(message, "`headrace_scalar(") == 0) error stop "the refusal does not name the fix"
            call out%put(step, [lasting, headrace_field("brief", brief), headrace_field("e", (filled(2, 1.0*step))), &
                                headrace_scalar("half", step + 0.5), headrace_scalar("next", step + 1.0)], receipt=receipt)
        end if
        deallocate (brief)
    end do
    do while (.not. out%staged(receipt))
    end do
    call out%close()
    deallocate (u)

contains

    function filled(count, value)
        integer, intent(in) :: count
        real, intent(in) :: value
        real, allocatable :: filled(:)
        allocate (filled(count), source=value)
    end function
end program

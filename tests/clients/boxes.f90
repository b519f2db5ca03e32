!> As boxes.py, after some mistakes that must be refused.
program boxes
    use headrace
    use iso_fortran_env, only: real64
    implicit none
    type(headrace_producer) :: out
    real(real64), allocatable :: u(:, :, :)
    integer :: rank, step, turn, box, x, y, channel, stat
    character(200) :: text

    call get_environment_variable("HEADRACE_RANK", text)
    read (text, *) rank
    call out%open(member=99, stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "there is no such member"
    call out%open()
    rank = 2*out%member() + rank

    allocate (u(16, 16, 8), source=0.0_real64)
    call out%declare("mesh", tile=[2, 4])
    call out%put(0, "u", u, stat=stat, errmsg=text)
    if (index(text, "Name this put's kind") == 0) error stop "the kind was not missed"
    call out%put(0, "u", u, kind="mesh", stat=stat, errmsg=text)
    if (index(text, "Declare which axes") == 0) error stop "the channels were tiled"
    call out%declare("mesh", tile=[2, 4], axes=[1, 2], target_after=1)
    call out%put(0, "u", u, "name", "text", kind="mesh", stat=stat)
    if (stat /= HEADRACE_BAD_ARGUMENT) error stop "text was taken for a scalar"

    do step = 0, 5
        do turn = 0, 2
            box = mod(turn + step, 3)
            deallocate (u)
            allocate (u(2*(box + 1), 4, 2))
            do concurrent(x=1:size(u, 1), y=1:4, channel=1:2)
                u(x, y, channel) = (((rank*10 + step)*2 + channel - 1)*100 + 10*box + y - 1)*100 + 6 + x
            end do
            call out%put(step, "u", u, "time", step/4.0_real64, "box", box, kind="mesh", origin=[7, 10*box], &
                         stat=stat, errmsg=text)
            if (stat /= HEADRACE_OK) error stop text
        end do
    end do
    call out%close()
end program

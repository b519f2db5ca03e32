! A declaration between one rank's close and the next one's open fails, so that rank must put nothing.
program declares_first
    use headrace
    implicit none
    type(headrace_producer) :: out
    character(4096) :: directory
    real :: mesh(4, 4) = 1
    integer :: stat
    call get_command_argument(1, directory)
    call out%open(trim(directory), 0, "node")
    call out%close()
    call out%declare("mesh", tile=[2, 2])
    call out%open(trim(directory), 1, "node")
    call out%put(0, "u", mesh, kind="mesh", stat=stat)
    if (stat == 0) error stop "the mesh went in as rows"
    call out%close()

    ! But one after a rank's failed open is that rank's.
    call out%open(trim(directory)//"/nowhere", 2, "node", stat=stat)
    call out%declare("mesh", tile=[2, 2])
    call out%open(trim(directory), 3, "node")
    call out%put(0, "u", mesh, stat=stat)
    if (stat /= 0) error stop "it was aborted for another rank's mistake"
end program

!> Hands a simulation's arrays to a Headrace run. docs/guides/c-and-fortran.md shows how.
!>
!> No call stops the program. Each takes `stat` and `errmsg`, as ALLOCATE does; a call that fails without `stat` writes
!> its message to standard error instead. Either way it has put nothing.
module headrace
    use, intrinsic :: iso_c_binding
    use, intrinsic :: iso_fortran_env, only: error_unit
    use headrace_binding
    use headrace_fields
    implicit none
    private
    public :: headrace_producer, headrace_field, headrace_scalar, headrace_receipt, headrace_index
    public :: HEADRACE_OK, HEADRACE_BAD_ARGUMENT, HEADRACE_BAD_RUN, HEADRACE_WRONG_VERSION, HEADRACE_NOT_OPEN
    public :: HEADRACE_NO_RESOURCES

    type :: headrace_producer
        private
        type(c_ptr) :: handle = c_null_ptr
    contains
        procedure :: open => open_producer, close => close_producer, member => member_of
        procedure :: reserve, staged, free
        ! One for each kind of `origin`: to CLASS(*), gfortran 12 passes `axis%first` with the address of `axis`.
        procedure, private :: declare_at_int32, declare_at_int64, put_at_int32, put_at_int64
        generic :: declare => declare_at_int32, declare_at_int64
        generic :: put => put_at_int32, put_at_int64
    end type

contains

    !> What is not given comes from the environment.
    subroutine open_producer(self, run, rank, node, stat, errmsg, member)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in), optional :: run, node
        class(*), intent(in), optional :: rank, member
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int64_t) :: number, its_member
        number = any_rank
        its_member = any_member
        if (present(member)) its_member = wide(member)
        if (present(rank)) number = wide(rank)
        call report(c_open(abi, self%handle, c_text(run, ""), its_member, number, c_text(node, "")), stat, errmsg)
    end subroutine

    !> Counted from 0, and 0 unless the run is an ensemble.
    integer function member_of(self)
        class(headrace_producer), intent(in) :: self
        member_of = int(c_member(self%handle))
    end function

    subroutine reserve(self, bytes, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: bytes
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        call report(c_reserve(self%handle, wide(bytes)), stat, errmsg)
    end subroutine

    subroutine declare_at_int32(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, &
                                attributes, stat, errmsg, axes, targets)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        integer, intent(in), optional :: tile(:), halo(:), ghosts(:), axes(:), bunch, target_after, targets
        integer(c_int32_t), intent(in), optional :: origin(:)
        logical, intent(in), optional :: periodic(:)
        character(*), intent(in), optional :: match, attributes
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int64_t), allocatable :: widened(:)  ! absent, unless it is allocated
        if (present(origin)) widened = origin
        call declare(self, kind, tile, halo, ghosts, periodic, widened, bunch, target_after, match, attributes, &
                     stat, errmsg, axes, targets)
    end subroutine

    subroutine declare_at_int64(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, &
                                attributes, stat, errmsg, axes, targets)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        integer, intent(in), optional :: tile(:), halo(:), ghosts(:), axes(:), bunch, target_after, targets
        integer(c_int64_t), intent(in) :: origin(:)
        logical, intent(in), optional :: periodic(:)
        character(*), intent(in), optional :: match, attributes
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        call declare(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, attributes, &
                     stat, errmsg, axes, targets)
    end subroutine

    !> Lists are in the order of the array's own axes. `halo`, `ghosts` and `periodic` may have one entry for all.
    !> `axes` are those that the tile's sizes are for, counted from 1, or from -1 for the last.
    subroutine declare(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, attributes, &
                       stat, errmsg, axes, targets)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        integer, intent(in), optional :: tile(:), halo(:), ghosts(:), axes(:), bunch, target_after, targets
        integer(c_int64_t), intent(in), optional :: origin(:)
        logical, intent(in), optional :: periodic(:)
        character(*), intent(in), optional :: match, attributes
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        type(c_declaration) :: declared
        character(:, c_char), allocatable, target :: json, ids
        integer(c_int64_t), target :: along(max_axes)
        integer :: cut
        logical :: fits
        cut = 1
        if (present(tile)) cut = size(tile)
        fits = 1 <= cut .and. cut <= max_axes
        if (present(tile)) declared%mesh_axes = cut
        if (present(tile)) call reverse(int(tile, c_int64_t), declared%tile)
        if (present(halo)) call reverse(int(halo, c_int64_t), declared%halo)
        if (present(ghosts)) call reverse(int(ghosts, c_int64_t), declared%ghosts)
        if (present(periodic)) call reverse(merge(1_c_int64_t, 0_c_int64_t, periodic), declared%periodic)
        if (present(origin)) then
            fits = fits .and. size(origin) == cut
            call reverse(origin, declared%origin)
        end if
        if (present(axes)) then
            fits = fits .and. size(axes) == cut .and. all(axes /= 0)
            call reverse(int(merge(-axes, -axes - 1, axes > 0), c_int64_t), along)  ! C has them reversed
            declared%axes = c_loc(along)
        end if
        if (present(bunch)) declared%bunch = bunch
        if (present(target_after)) declared%target_after = target_after
        if (present(targets)) declared%targets = targets
        if (present(match)) then
            ids = c_text(match, "")
            declared%match = c_loc(ids)
        end if
        if (present(attributes)) then
            json = c_text(attributes, "")
            declared%attributes = c_loc(json)
        end if
        if (fits) then
            call report(c_declare(self%handle, c_text(kind, ""), declared), stat, errmsg)
        else
            call fail(HEADRACE_BAD_ARGUMENT, "Give `tile` 1 to 8 axes, `origin` and `axes` as many, and `halo`, " &
                      //"`ghosts` and `periodic` one value or as many.", stat, errmsg)
        end if
    contains
        subroutine reverse(given, reversed)
            integer(c_int64_t), intent(in) :: given(:)
            integer(c_int64_t), intent(inout) :: reversed(max_axes)
            fits = fits .and. (size(given) == 1 .or. size(given) == cut)
            if (fits) reversed(cut:1:-1) = reshape(given, [cut], pad=given)
        end subroutine
    end subroutine

    subroutine put_at_int32(self, step, fields, kind, receipt, stat, errmsg, origin)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: step
        type(headrace_field), intent(in), target :: fields(:)
        character(*), intent(in), optional :: kind
        type(headrace_receipt), intent(out), optional :: receipt
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int32_t), intent(in), optional :: origin(:)
        integer(c_int64_t), allocatable :: widened(:)  ! absent, unless it is allocated
        if (present(origin)) widened = origin
        call put(self, step, fields, kind, receipt, stat, errmsg, widened)
    end subroutine

    subroutine put_at_int64(self, step, fields, kind, receipt, stat, errmsg, origin)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: step
        type(headrace_field), intent(in), target :: fields(:)
        character(*), intent(in), optional :: kind
        type(headrace_receipt), intent(out), optional :: receipt
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int64_t), intent(in) :: origin(:)
        call put(self, step, fields, kind, receipt, stat, errmsg, origin)
    end subroutine

    !> The arrays may be reused once this returns. `origin` places this put alone, as one of several boxes.
    subroutine put(self, step, fields, kind, receipt, stat, errmsg, origin)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: step
        type(headrace_field), intent(in), target :: fields(:)
        character(*), intent(in), optional :: kind
        type(headrace_receipt), intent(out), optional :: receipt
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int64_t), intent(in), optional :: origin(:)
        type(headrace_receipt) :: got
        character(:, c_char), allocatable, target :: name
        integer(c_int64_t), target :: reversed(max_axes)
        type(c_ptr) :: named, placed
        integer(c_int) :: origin_axes
        integer :: i
        origin_axes = 0
        named = c_null_ptr
        placed = c_null_ptr
        if (present(kind)) then
            name = c_text(kind, "")
            named = c_loc(name)
        end if
        if (present(origin)) then
            do i = 1, min(size(origin), size(reversed))
                reversed(i) = origin(size(origin) + 1 - i)
            end do
            placed = c_loc(reversed)
            origin_axes = size(origin)
        end if
        if (.not. arrays_exist(fields, int(size(fields), c_int))) then
            call fail(HEADRACE_BAD_ARGUMENT, "Give a function's result or a `matmul` in parentheses, as `(f())`, and " &
                      //"make a field anew if its array is deallocated: this one's was freed, or used for a later field.", &
                      stat, errmsg)
        else if (.not. copies_are_fresh(fields, int(size(fields), c_int), wide(step))) then
            call fail(HEADRACE_BAD_ARGUMENT, "Make the field of a component, such as `particles%x`, " &
                      //"anew for each step, in the thread that puts it: it holds a copy.", stat, errmsg)
        else if (.not. numbers_are_unchanged(fields, int(size(fields), c_int))) then
            call fail(HEADRACE_BAD_ARGUMENT, "Give a single number as `headrace_scalar(name, value)`, in the call to " &
                      //"`put`: this one has changed or gone since its field was made.", stat, errmsg)
        else if (mistake_in(fields) /= "") then
            call fail(HEADRACE_BAD_ARGUMENT, trim(mistake_in(fields)), stat, errmsg)
        else
            call report(c_put(self%handle, wide(step), named, placed, origin_axes, &
                              [(to_c(fields(i)), i=1, size(fields))], int(size(fields), c_int), got), stat, errmsg)
        end if
        if (present(receipt)) receipt = got
    end subroutine

    logical function staged(self, receipt)
        class(headrace_producer), intent(in) :: self
        type(headrace_receipt), intent(in) :: receipt
        staged = c_staged(self%handle, receipt)
    end function

    !> As in C, but priorities and samples both count from 1: the first `kept` priorities were kept.
    !> `ticket` is the priority. The result is 0 if there is no such priority.
    elemental integer function headrace_index(receipt, ticket)
        type(headrace_receipt), intent(in) :: receipt
        integer, intent(in) :: ticket
        headrace_index = int(c_index(receipt, ticket - 1_c_int64_t)) + 1
    end function

    !> Says that this rank has finished, or with `abort` that it has not.
    subroutine close_producer(self, abort, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        logical, intent(in), optional :: abort
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int) :: how
        how = finished
        if (present(abort)) how = merge(aborted, finished, abort)
        call report(c_close(self%handle, how), stat, errmsg)
        call free_copies()
    end subroutine

    !> Optional, and without a deadline: gives the ring's address space back.
    subroutine free(self)
        class(headrace_producer), intent(inout) :: self
        call c_free(self%handle)
        self%handle = c_null_ptr
    end subroutine

    !> An integer of any kind. Anything else becomes a number that every call refuses.
    pure integer(c_int64_t) function wide(number)
        class(*), intent(in) :: number
        select type (number)
        type is (integer(c_int16_t))
            wide = number
        type is (integer(c_int32_t))
            wide = number
        type is (integer(c_int64_t))
            wide = number
        class default
            wide = -huge(wide)
        end select
    end function

    function c_text(text, otherwise)
        character(*), intent(in), optional :: text
        character(*), intent(in) :: otherwise
        character(:, c_char), allocatable :: c_text
        c_text = otherwise//c_null_char
        if (present(text)) c_text = trim(text)//c_null_char
    end function

    subroutine report(status, stat, errmsg)
        integer(c_int), intent(in) :: status
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        character(kind=c_char), pointer :: letters(:)
        if (present(stat)) stat = HEADRACE_OK
        if (status == HEADRACE_OK) return
        call c_f_pointer(c_message(), letters, [c_length(c_message())])
        call fail(int(status), transfer(letters, repeat(" ", size(letters))), stat, errmsg)
    end subroutine

    subroutine fail(status, message, stat, errmsg)
        integer, intent(in) :: status
        character(*), intent(in) :: message
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        if (present(errmsg)) errmsg = message
        if (present(stat)) then
            stat = status
        else
            write (error_unit, "(2a)") "headrace: ", message
        end if
    end subroutine
end module

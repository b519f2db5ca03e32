!> Hands a simulation's arrays to a Headrace run. docs/guides/c-and-fortran.md shows how.
!>
!> No call stops the program, and one that fails has put nothing. Each takes `stat` and `errmsg`, as ALLOCATE does.
!> Without `stat` the program cannot know of a failure. So the call writes its message to standard error, and closes
!> the rank as aborted: otherwise the run would succeed without those samples.
module headrace
    use, intrinsic :: iso_c_binding
    use, intrinsic :: iso_fortran_env, only: error_unit
    use headrace_binding
    use headrace_fields
    implicit none
    private
    public :: headrace_producer, headrace_receipt, headrace_index, headrace_component, headrace_selection
    public :: HEADRACE_OK, HEADRACE_BAD_ARGUMENT, HEADRACE_BAD_RUN, HEADRACE_WRONG_VERSION, HEADRACE_NOT_OPEN
    public :: HEADRACE_NO_RESOURCES

    type :: headrace_producer
        private
        type(c_ptr) :: handle = c_null_ptr
        logical :: has_given_up = .false.  ! a call without `stat` has failed
        logical :: has_doubt = .false.  ! such a put was refused, though its array may only have been empty
        logical :: is_unclosed = .false.  ! `open` has succeeded, and no `close` since
        logical :: has_failed_to_open = .false.  ! at the latest `open`, which was for this member and rank:
        integer(c_int64_t) :: opened_as(2) = 0
        character(:), allocatable :: kinds_with_axes  ! each between two NULs of its own
    contains
        procedure :: open => open_producer, close => close_producer, member => member_of
        procedure :: reserve, forget, wants, staged, free
        ! Generic, because gfortran then refuses to compile a call with an assumed-size array.
        ! At run time, `a(0:*)` cannot be told from an empty one.
        procedure, private :: put_fields
        generic :: put => put_fields
        ! One for each kind of `origin`: to CLASS(*), gfortran 12 passes `axis%first` with the address of `axis`.
        procedure, private :: declare_at_int32, declare_at_int64
        generic :: declare => declare_at_int32, declare_at_int64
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
        integer(c_int) :: ignored
        number = any_rank
        its_member = any_member
        if (present(member)) its_member = wide(member)
        if (present(rank)) number = wide(rank)
        if (self%is_unclosed) call forget_rank(self)
        if (self%has_failed_to_open .and. any(self%opened_as /= [its_member, number])) call forget_rank(self)
        self%opened_as = [its_member, number]
        call report(self, c_open(abi, self%handle, c_text(run, ""), its_member, number, c_text(node, "")), stat, errmsg)
        self%is_unclosed = c_associated(self%handle)
        self%has_failed_to_open = .not. self%is_unclosed
        if (self%has_given_up) ignored = c_close(self%handle, aborted)  ! it failed before there was a rank to abort
    end subroutine

    !> One variable may serve one rank after another, as in an ensemble's driver.
    subroutine forget_rank(self)
        class(headrace_producer), intent(inout) :: self
        self%has_given_up = .false.
        self%has_doubt = .false.
        self%is_unclosed = .false.
        self%has_failed_to_open = .false.
        if (allocated(self%kinds_with_axes)) deallocate (self%kinds_with_axes)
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
        call report(self, c_reserve(self%handle, wide(bytes)), stat, errmsg)
    end subroutine

    !> Takes what this rank has put at these steps so far out of the run.
    subroutine forget(self, first, last, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: first, last
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        call report(self, c_forget(self%handle, wide(first), wide(last)), stat, errmsg)
    end subroutine

    subroutine declare_at_int32(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, &
                                attributes, stat, errmsg, axes, targets, edge, whole, domain, coarsen, shared, &
                                max_weight, particles)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        integer, intent(in), optional :: tile(:), halo(:), ghosts(:), axes(:), bunch, target_after, targets
        integer, intent(in), optional :: domain(:), coarsen, max_weight
        integer(c_int32_t), intent(in), optional :: origin(:)
        logical, intent(in), optional :: periodic(:), whole
        character(*), intent(in), optional :: match, attributes, edge, shared, particles
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int64_t), allocatable :: widened(:)  ! absent, unless it is allocated
        if (present(origin)) widened = origin
        call declare(self, kind, tile, halo, ghosts, periodic, widened, bunch, target_after, match, attributes, &
                     stat, errmsg, axes, targets, edge, whole, domain, coarsen, shared, max_weight, particles)
    end subroutine

    subroutine declare_at_int64(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, &
                                attributes, stat, errmsg, axes, targets, edge, whole, domain, coarsen, shared, &
                                max_weight, particles)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        integer, intent(in), optional :: tile(:), halo(:), ghosts(:), axes(:), bunch, target_after, targets
        integer, intent(in), optional :: domain(:), coarsen, max_weight
        integer(c_int64_t), intent(in) :: origin(:)
        logical, intent(in), optional :: periodic(:), whole
        character(*), intent(in), optional :: match, attributes, edge, shared, particles
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        call declare(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, attributes, &
                     stat, errmsg, axes, targets, edge, whole, domain, coarsen, shared, max_weight, particles)
    end subroutine

    !> Lists are in the order of the array's own axes. `halo`, `ghosts` and `periodic` may have one entry for all.
    !> `axes` are those that the tile's sizes are for, counted from 1, or from -1 for the last.
    subroutine declare(self, kind, tile, halo, ghosts, periodic, origin, bunch, target_after, match, attributes, &
                       stat, errmsg, axes, targets, edge, whole, domain, coarsen, shared, max_weight, particles)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        integer, intent(in), optional :: tile(:), halo(:), ghosts(:), axes(:), bunch, target_after, targets
        integer, intent(in), optional :: domain(:), coarsen, max_weight
        integer(c_int64_t), intent(in), optional :: origin(:)
        logical, intent(in), optional :: periodic(:), whole
        character(*), intent(in), optional :: match, attributes, edge, shared, particles
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        type(c_declaration) :: declared
        character(:, c_char), allocatable, target :: json, ids, uncut, cells
        integer(c_int64_t), target :: along(max_axes)
        integer :: cut
        integer(c_int) :: status
        logical :: fits
        cut = 1
        if (present(tile)) cut = size(tile)
        fits = 1 <= cut .and. cut <= max_axes
        if (present(tile)) declared%mesh_axes = cut
        if (present(tile)) call reverse(int(tile, c_int64_t), declared%tile)
        if (present(halo)) call reverse(int(halo, c_int64_t), declared%halo)
        if (present(ghosts)) call reverse(int(ghosts, c_int64_t), declared%ghosts)
        if (present(periodic)) call reverse(merge(1_c_int64_t, 0_c_int64_t, periodic), declared%periodic)
        if (.not. present(origin)) then
            where (declared%periodic /= 0 .and. declared%halo > declared%ghosts) declared%periodic = unplaced_axis
        end if
        if (present(whole)) then
            if (whole) declared%periodic = merge(whole_axis, 0, declared%periodic /= 0)
        end if
        if (present(origin)) then
            fits = fits .and. size(origin) == cut
            call reverse(origin, declared%origin)
        end if
        if (present(axes)) then
            fits = fits .and. size(axes) == cut .and. all(axes /= 0)
            call reverse(int(merge(-axes, -axes - 1, axes > 0), c_int64_t), along)  ! C has them reversed
            declared%axes = c_loc(along)
        end if
        if (present(domain)) then  ! to C, 0 would mean that none was given
            fits = fits .and. (size(domain) == cut .or. .not. present(tile))
            if (present(tile)) call reverse(int(merge(domain, -1, domain > 0), c_int64_t), declared%domain)
            if (.not. present(tile)) declared%domain = 1  ! which the library refuses
        end if
        if (present(coarsen)) declared%coarsen = merge(coarsen, -1, coarsen > 0)
        if (present(bunch)) declared%bunch = bunch
        if (present(target_after)) declared%target_after = target_after
        if (present(targets)) declared%targets = targets
        if (present(edge)) declared%edge = merge(repeat_edge, -1, edge == "repeat")
        if (present(match)) then
            ids = c_text(match, "")
            declared%match = c_loc(ids)
        end if
        if (present(max_weight)) declared%max_weight = merge(max_weight, -1, max_weight > 0)
        if (present(shared)) then
            uncut = c_text(shared, "")
            declared%shared = c_loc(uncut)
        end if
        if (present(particles)) then
            cells = c_text(particles, "")
            declared%particles = c_loc(cells)
        end if
        if (present(attributes)) then
            json = c_text(attributes, "")
            declared%attributes = c_loc(json)
        end if
        if (.not. fits) declared%mesh_axes = -1  ! the library must refuse it too, so as to refuse the kind's puts
        status = c_declare(self%handle, c_text(kind, ""), declared)
        if (status == HEADRACE_OK) call note_axes(self, kind, present(axes))
        if (fits) then
            call report(self, status, stat, errmsg)
        else
            call fail(self, HEADRACE_BAD_ARGUMENT, "Give `tile` 1 to 8 axes, `domain`, `origin` and `axes` as many, and " &
                      //"`halo`, `ghosts` and `periodic` one value or as many.", stat, errmsg)
        end if
    contains
        subroutine reverse(given, reversed)
            integer(c_int64_t), intent(in) :: given(:)
            integer(c_int64_t), intent(inout) :: reversed(max_axes)
            fits = fits .and. (size(given) == 1 .or. size(given) == cut)
            if (fits) reversed(cut:1:-1) = reshape(given, [cut], pad=given)
        end subroutine
    end subroutine

    subroutine note_axes(self, kind, are_given)
        class(headrace_producer), intent(inout) :: self
        character(*), intent(in) :: kind
        logical, intent(in) :: are_given
        integer :: at
        if (are_given .eqv. has_axes(self, kind)) return
        if (.not. allocated(self%kinds_with_axes)) self%kinds_with_axes = ""
        at = index(self%kinds_with_axes, c_null_char//c_text(kind, ""))
        if (are_given) then
            self%kinds_with_axes = self%kinds_with_axes//c_null_char//c_text(kind, "")
        else
            self%kinds_with_axes = self%kinds_with_axes(:at - 1)//self%kinds_with_axes(at + len_trim(kind) + 2:)
        end if
    end subroutine

    logical function has_axes(self, kind)
        class(headrace_producer), intent(in) :: self
        character(*), intent(in), optional :: kind
        has_axes = allocated(self%kinds_with_axes)
        if (has_axes) has_axes = index(self%kinds_with_axes, c_null_char//c_text(kind, "default")) > 0
    end function

    !> Each field is a name and then its array, or a single number. The arrays may be reused once this returns.
    !>
    !> `origin`, of integers of 4 or 8 bytes, places this put alone, as one of several boxes.
    !> `origins` has a column for each of many boxes, which each array's last axis then counts. See headrace_put_boxes.
    !> `part` numbers a step's puts of a kind that is paired or has a domain, from 0 or 1. One that comes again says
    !> that the step is done again.
    !> `component_axes` says for each field how many of its last axes are components, as in `u(nx, ny, 3)`.
    !> With `offsets`, sample i of an array is `array(..., offsets(i) + 1 : offsets(i + 1))`. If the fields differ in
    !> that, `offsets` has several sets end to end, and `ragged` has the number of each field's, or 0 for none.
    !> `empty` says that an array which looks empty is so. gfortran passes an empty `particles%x` just as it does `a(0:*)`.
    !> `complex_arrays` says how many arrays are complex. gfortran passes `state%psi%re` just as it does `state%psi`.
    !> `components` has a `headrace_component` for each field whose array is of records. The component is then read where
    !> it lies, within the deadline. gfortran would copy `particles%x` before the call.
    subroutine put_fields(self, step, name1, array1, name2, array2, name3, array3, name4, array4, name5, array5, &
                          name6, array6, name7, array7, name8, array8, name9, array9, name10, array10, &
                          name11, array11, name12, array12, name13, array13, name14, array14, name15, array15, &
                          name16, array16, name17, array17, name18, array18, name19, array19, name20, array20, &
                          name21, array21, name22, array22, name23, array23, name24, array24, name25, array25, &
                          name26, array26, name27, array27, name28, array28, name29, array29, name30, array30, &
                          name31, array31, name32, array32, kind, origin, component_axes, offsets, ragged, &
                          receipt, stat, errmsg, empty, complex_arrays, part, components, origins, receipts)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: step
        character(*), intent(in), optional :: name1, name2, name3, name4, name5, name6, name7, name8, name9, name10, &
            name11, name12, name13, name14, name15, name16, name17, name18, name19, name20, name21, name22, name23, &
            name24, name25, name26, name27, name28, name29, name30, name31, name32
        type(*), dimension(..), intent(in), optional, target :: array1, array2, array3, array4, array5, array6, &
            array7, array8, array9, array10, array11, array12, array13, array14, array15, array16, array17, array18, &
            array19, array20, array21, array22, array23, array24, array25, array26, array27, array28, array29, &
            array30, array31, array32
        character(*), intent(in), optional :: kind
        type(*), intent(in), optional, target :: origin(..)
        integer, intent(in), optional :: component_axes(:), ragged(:), complex_arrays, part
        integer(c_int64_t), intent(in), optional, contiguous, target :: offsets(:)
        type(headrace_receipt), intent(out), optional :: receipt
        integer, intent(out), optional :: stat
        class(*), intent(inout), optional, target :: errmsg  ! a text among the arrays shifts the lengths of CHARACTER(*)
        logical, intent(in), optional :: empty
        type(headrace_selection), intent(in), optional, target :: components(:)
        type(*), intent(in), optional, target :: origins(..)
        type(headrace_receipt), intent(inout), optional, contiguous :: receipts(:)
        integer(c_int64_t), allocatable :: corners(:, :)
        integer :: receipt_count
        type(field_list), target :: list
        type(headrace_receipt) :: got
        character(:, c_char), allocatable, target :: name
        integer(c_int64_t), target :: reversed(max_axes)
        type(c_ptr) :: named, placed
        integer(c_int) :: origin_axes
        integer(c_int64_t) :: its_part
        character(:), pointer :: message  ! absent, unless it is associated
        message => null()
        if (present(errmsg)) then
            select type (errmsg)
            type is (character(*))
                message => errmsg
            end select
        end if
        list%count = 0
        list%mistake = 0
        list%selected = 0
        call add_field(list, name1, array1, component_axes, components)
        call add_field(list, name2, array2, component_axes, components)
        call add_field(list, name3, array3, component_axes, components)
        call add_field(list, name4, array4, component_axes, components)
        call add_field(list, name5, array5, component_axes, components)
        call add_field(list, name6, array6, component_axes, components)
        call add_field(list, name7, array7, component_axes, components)
        call add_field(list, name8, array8, component_axes, components)
        call add_field(list, name9, array9, component_axes, components)
        call add_field(list, name10, array10, component_axes, components)
        call add_field(list, name11, array11, component_axes, components)
        call add_field(list, name12, array12, component_axes, components)
        call add_field(list, name13, array13, component_axes, components)
        call add_field(list, name14, array14, component_axes, components)
        call add_field(list, name15, array15, component_axes, components)
        call add_field(list, name16, array16, component_axes, components)
        call add_field(list, name17, array17, component_axes, components)
        call add_field(list, name18, array18, component_axes, components)
        call add_field(list, name19, array19, component_axes, components)
        call add_field(list, name20, array20, component_axes, components)
        call add_field(list, name21, array21, component_axes, components)
        call add_field(list, name22, array22, component_axes, components)
        call add_field(list, name23, array23, component_axes, components)
        call add_field(list, name24, array24, component_axes, components)
        call add_field(list, name25, array25, component_axes, components)
        call add_field(list, name26, array26, component_axes, components)
        call add_field(list, name27, array27, component_axes, components)
        call add_field(list, name28, array28, component_axes, components)
        call add_field(list, name29, array29, component_axes, components)
        call add_field(list, name30, array30, component_axes, components)
        call add_field(list, name31, array31, component_axes, components)
        call add_field(list, name32, array32, component_axes, components)
        if (present(components)) call check_selections(list, components)
        call add_offsets(list, offsets, ragged)
        call check_complex(list, complex_arrays)
        if (present(component_axes)) call check_unmoved(list, component_axes, has_axes(self, kind))
        its_part = no_part
        if (present(part)) its_part = part
        origin_axes = 0
        named = c_null_ptr
        placed = c_null_ptr
        if (present(kind)) then
            name = c_text(kind, "")
            named = c_loc(name)
        end if
        if (present(origin)) then
            call read_origin(list, origin, reversed, origin_axes)
            placed = c_loc(reversed)
        end if
        if (present(origins)) call read_origins(list, origins, corners)
        receipt_count = -1
        if (present(receipts)) receipt_count = size(receipts)
        call check_boxes(list, corners, receipt_count, present(origin) .or. present(receipt) .or. present(component_axes))
        if (mistake_in(list, component_axes) /= "") then
            call fail(self, HEADRACE_BAD_ARGUMENT, trim(mistake_in(list, component_axes)), stat, message)
        else if (is_in_doubt(list, empty)) then
            call refuse_in_doubt(self, stat, message)
        else if (present(origins)) then
            call report(self, c_put_boxes(self%handle, wide(step), named, its_part, size(corners, 2, c_int64_t), corners, &
                                          size(corners, 1), list%fields, list%count, receipts), stat, message)
        else
            call report(self, c_put(self%handle, wide(step), named, its_part, placed, origin_axes, list%fields, &
                                    list%count, got), stat, message)
        end if
        if (present(receipt)) receipt = got
    end subroutine

    !> Whether that step's puts of the kind may read their arrays. If not, put all the same: the arrays may be stale.
    logical function wants(self, step, kind, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        class(*), intent(in) :: step
        character(*), intent(in), optional :: kind
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        logical(c_bool) :: answer
        call report(self, c_wants(self%handle, wide(step), c_text(kind, "default"), answer), stat, errmsg)
        wants = answer
    end function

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
        if (self%has_doubt) how = aborted
        call report(self, c_close(self%handle, how), stat, errmsg)
        call forget_rank(self)  ! a call that fails from now on was meant for the next
    end subroutine

    !> Optional, and without a deadline: gives the ring's address space back.
    subroutine free(self)
        class(headrace_producer), intent(inout) :: self
        call c_free(self%handle)
        self%handle = c_null_ptr
        call forget_rank(self)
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

    subroutine report(self, status, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        integer(c_int), intent(in) :: status
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        character(kind=c_char), pointer :: letters(:)
        if (present(stat)) stat = HEADRACE_OK
        if (status == HEADRACE_OK) return
        call c_f_pointer(c_message(), letters, [c_length(c_message())])
        call fail(self, int(status), transfer(letters, repeat(" ", size(letters))), stat, errmsg)
    end subroutine

    !> A sound program meets this in mid-run, as a rank runs out of particles. So its later puts are still handed over.
    subroutine refuse_in_doubt(self, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        character(*), parameter :: fix = "Tell `put` when an expression, component or section is empty, as `empty=(n == 0)`, " &
            //"or give an assumed-size array its last bound: gfortran passes both alike."
        if (present(errmsg)) errmsg = fix
        if (present(stat)) then
            stat = HEADRACE_BAD_ARGUMENT
        else if (.not. (self%has_doubt .or. self%has_given_up)) then
            self%has_doubt = .true.
            write (error_unit, "(3a)") "headrace: ", fix, " This rank hands over its other puts, but will end as aborted."
        end if
    end subroutine

    subroutine fail(self, status, message, stat, errmsg)
        class(headrace_producer), intent(inout) :: self
        integer, intent(in) :: status
        character(*), intent(in) :: message
        integer, intent(out), optional :: stat
        character(*), intent(inout), optional :: errmsg
        integer(c_int) :: ignored
        if (present(errmsg)) errmsg = message
        if (present(stat)) then
            stat = status
        else if (.not. self%has_given_up) then
            self%has_given_up = .true.
            write (error_unit, "(3a)") "headrace: ", message, " This rank goes on, and hands over nothing more."
            ignored = c_close(self%handle, aborted)
        end if
    end subroutine
end module

!> Collects the fields of one put, as the C library takes them. They point to the put's own arguments, which the language
!> keeps alive until it returns, be they variables, expressions or the compiler's copies.
module headrace_fields
    use, intrinsic :: iso_c_binding
    use headrace_binding, only: c_field, max_axes
    implicit none
    private
    public :: field_list, add_field, add_offsets, check_complex, check_unmoved, read_origin, mistake_in, is_in_doubt
    public :: headrace_selection, headrace_component, check_selections, read_origins, check_boxes

    integer, parameter :: max_fields = 32, max_name = 255
    integer, parameter :: empty_or_unbounded = -1, none = 0, no_array = 1, bad_components = 3, no_last_bound = 4
    integer, parameter :: bad_offsets = 6, bad_origin = 7, unsure_complex = 8, moved_axes = 9
    integer, parameter :: bad_selection = 10, stray_selection = 12, bad_origins = 13, not_for_boxes = 14
    character(*), parameter :: fixes(none:not_for_boxes) = [character(180) :: "", &
        "Follow each name with an array that is allocated or associated, and give the kind as `kind=`.", &
        "Give an array of real or complex of kind 4 or 8, or of integers; or one such number, or one logical. " &
        //"An array of records needs a `headrace_component` in `components`.", &
        "Give `component_axes` an entry for each field: 0 or more, and fewer than its array has axes.", &
        "Give an assumed-size array its last bound, as `a(:, :m)`. If it is empty, allocate it as `1:0` or skip the put.", &
        "Put a component's pointer or a `transpose` in parentheses, as `(x(2:))`: gfortran may pass a wrong address.", &
        "Give `offsets` one more entry than samples for each set, and `ragged` for each field its set, or 0 for none.", &
        "Give `origin` as a list of integers of 4 or 8 bytes, one for each axis that is cut.", &
        "Say how many of the put's arrays are complex, as `complex_arrays=1`, and write `real(state%psi)` for " &
        //"`state%psi%re`: gfortran passes that as all of `state%psi`.", &
        "Give `axes` in `declare` or `component_axes` in `put`, and not both: each says which axes are the mesh's.", &
        "Give `headrace_component` one record and a component of it that holds numbers, and is no pointer or " &
        //"allocatable, as in `headrace_component(""x"", p, p%x)`.", &
        "Put the whole records for a field that `components` names, as `""x"", particles`, and of the type that " &
        //"`headrace_component` was given.", &
        "Give each entry of `components` the name of one of the put's fields, and no two the same.", &
        "Give `origins` as integers of 4 or 8 bytes, with a column for each box, and `receipts` only with them, and as many.", &
        "With `origins`, leave out `origin` and `receipt`, and give `axes` in `declare` instead of `component_axes`."]

    !> As Selection in descriptor.c.
    type, bind(c) :: c_selection
        type(c_ptr) :: dtype = c_null_ptr
        integer(c_int64_t) :: mistake = bad_selection, record_bytes = 0, offset = 0
        integer(c_int64_t) :: ndim = 0, shape(max_axes) = 0, strides(max_axes) = 0
    end type

    !> What `headrace_component` returns. It may be kept for later puts.
    type :: headrace_selection
        private
        character(max_name + 1) :: name = ""
        type(c_selection) :: place
    end type

    !> It points into itself, so it must have the TARGET attribute.
    type :: field_list
        integer(c_int) :: count, mistake  ! the first that was met
        integer :: selected  ! how many of the fields are components
        logical :: may_be_unbounded(max_fields)  ! it is described as empty
        type(c_field) :: fields(max_fields)
        character(max_name + 2, c_char) :: names(max_fields)  ! with room to be too long, and refused
        integer(c_int64_t) :: strides(max_axes, max_fields)
    end type

    interface
        integer(c_int) function describe(array, selection, components, field, strides) bind(c, name="headrace_describe")
            import :: c_field, c_int, c_ptr
            type(*), intent(in), target :: array(..)
            type(c_ptr), value :: selection
            integer(c_int), value :: components
            type(c_field), intent(out) :: field
            type(c_ptr), value :: strides
        end function

        subroutine select_in(record, component, selection) bind(c, name="headrace_select")
            import :: c_selection
            type(*), intent(in), target :: record(..), component(..)
            type(c_selection), intent(out) :: selection
        end subroutine

        integer(c_int) function reverse(numbers, rank, reversed) bind(c, name="headrace_reverse")
            import :: c_int, c_int64_t
            type(*), intent(in) :: numbers(..)
            integer(c_int), value :: rank
            integer(c_int64_t), intent(out) :: reversed(*)
        end function

        logical(c_bool) function is_complex_array(field) bind(c, name="headrace_is_complex_array")
            import :: c_bool, c_field
            type(c_field), intent(in) :: field
        end function

        !> Without BIND(C), so that it gets gfortran's own descriptor.
        subroutine headrace_check_own(array, mistake)
            import :: c_int
            type(*), intent(in) :: array(..)
            integer(c_int), intent(inout) :: mistake
        end subroutine
    end interface

contains

    !> Says that the field `name` is this component of each record. `record` is any one variable of their type, and its
    !> values are not read. A mistake makes the put fail.
    function headrace_component(name, record, component) result(selection)
        character(*), intent(in) :: name
        type(*), intent(in), optional, target :: record(..), component(..)  ! absent, if they are not allocated
        type(headrace_selection) :: selection
        selection%name = name
        if (present(record) .and. present(component)) call select_in(record, component, selection%place)
    end function

    !> An array that is not allocated or associated counts as absent. With no name either, nothing is added.
    subroutine add_field(list, name, array, component_axes, selections)
        type(field_list), intent(inout), target :: list
        character(*), intent(in), optional :: name
        type(*), intent(in), optional, target :: array(..)
        integer, intent(in), optional :: component_axes(:)
        type(headrace_selection), intent(in), optional, target :: selections(:)
        integer(c_int) :: at, components, each
        type(c_ptr) :: selection
        if (list%mistake /= none) return
        if (present(name) .neqv. present(array)) list%mistake = no_array
        if (.not. (present(name) .and. present(array))) return
        list%count = list%count + 1
        at = list%count
        components = 0
        if (present(component_axes)) then
            if (at <= size(component_axes)) components = component_axes(at)
        end if
        selection = c_null_ptr
        if (present(selections)) then
            do each = 1, size(selections)
                if (selections(each)%name == name) selection = c_loc(selections(each)%place)
            end do
        end if
        if (c_associated(selection)) list%selected = list%selected + 1
        list%mistake = describe(array, selection, components, list%fields(at), c_loc(list%strides(1, at)))
        list%names(at) = name(:min(len_trim(name), max_name + 1))//c_null_char
        list%fields(at)%name = c_loc(list%names(at))
#ifdef FOR_GFORTRAN
        if (list%mistake == none .and. rank(array) > 0) call headrace_check_own(array, list%mistake)
#endif
        list%may_be_unbounded(at) = list%mistake == empty_or_unbounded
        if (list%may_be_unbounded(at)) list%mistake = none
    end subroutine

    !> Or a misspelt name would put a complex array whole.
    subroutine check_selections(list, selections)
        type(field_list), intent(inout) :: list
        type(headrace_selection), intent(in) :: selections(:)
        if (list%mistake == none .and. list%selected /= size(selections)) list%mistake = stray_selection
    end subroutine

    !> `offsets` has one set, or several of one length, end to end. By default every array has the first.
    subroutine add_offsets(list, offsets, ragged)
        type(field_list), intent(inout) :: list
        integer(c_int64_t), intent(in), optional, target :: offsets(:)  ! with no gaps
        integer, intent(in), optional :: ragged(:)
        integer, allocatable :: sets(:)
        integer(c_int64_t) :: entries, each
        integer :: at
        if (list%mistake /= none .or. .not. (present(offsets) .or. present(ragged))) return
        sets = merge(1, 0, list%fields(:list%count)%ndim > 0)
        if (present(ragged)) sets = ragged
        entries = 0
        if (present(offsets)) entries = size(offsets, kind=c_int64_t)
        each = entries/max(1, maxval(sets))
        if (size(sets) /= list%count .or. any(sets < 0) .or. each == 0 .or. each*maxval(sets) /= entries) then
            list%mistake = bad_offsets
            return
        end if
        do at = 1, list%count
            if (sets(at) == 0) cycle
            list%fields(at)%offsets = c_loc(offsets(1 + (sets(at) - 1)*each))
            list%fields(at)%samples = each - 1
        end do
    end subroutine

    !> Nothing that gfortran passes tells a component's real part from the component. So the put must say.
    subroutine check_complex(list, complex_arrays)
        type(field_list), intent(inout) :: list
        integer, intent(in), optional :: complex_arrays
        integer :: at, found
        if (list%mistake /= none) return
        found = 0
        do at = 1, list%count
            if (is_complex_array(list%fields(at))) found = found + 1
        end do
        if (present(complex_arrays)) then
            if (found /= complex_arrays) list%mistake = unsure_complex
#ifdef FOR_GFORTRAN
        else if (found > 0) then
            list%mistake = unsure_complex
#endif
        end if
    end subroutine

    !> Components are moved behind the other axes, so a declaration's `axes` would then name the wrong ones.
    subroutine check_unmoved(list, component_axes, has_axes)
        type(field_list), intent(inout) :: list
        integer, intent(in) :: component_axes(:)
        logical, intent(in) :: has_axes
        if (list%mistake == none .and. has_axes .and. any(component_axes /= 0)) list%mistake = moved_axes
    end subroutine

    !> In the C library's order of axes. A mistake is noted in `list`.
    subroutine read_origin(list, origin, reversed, axes)
        type(field_list), intent(inout) :: list
        type(*), intent(in) :: origin(..)
        integer(c_int64_t), intent(out) :: reversed(max_axes)
        integer(c_int), intent(out) :: axes
        axes = reverse(origin, 1, reversed)
        if (axes == 0) list%mistake = bad_origin
#ifdef FOR_GFORTRAN
        if (axes > 0) call headrace_check_own(origin, list%mistake)
#endif
    end subroutine

    !> Likewise for many boxes. `reversed` has a column for each.
    subroutine read_origins(list, origins, reversed)
        type(field_list), intent(inout) :: list
        type(*), intent(in) :: origins(..)
        integer(c_int64_t), allocatable, intent(out) :: reversed(:, :)
        if (rank(origins) /= 2) then
            list%mistake = bad_origins
            return
        end if
        allocate (reversed(size(origins, 1), size(origins, 2, c_int64_t)))
        if (reverse(origins, 2, reversed) == 0) list%mistake = bad_origins
#ifdef FOR_GFORTRAN
        if (size(reversed) > 0) call headrace_check_own(origins, list%mistake)
#endif
    end subroutine

    !> `receipts` is their number, or -1. `is_for_one` says that the put has an argument that suits only one box.
    subroutine check_boxes(list, origins, receipts, is_for_one)
        type(field_list), intent(inout) :: list
        integer(c_int64_t), allocatable, intent(in) :: origins(:, :)
        integer, intent(in) :: receipts
        logical, intent(in) :: is_for_one
        if (list%mistake /= none) return
        if (.not. allocated(origins)) then
            if (receipts >= 0) list%mistake = bad_origins
        else if (is_for_one) then
            list%mistake = not_for_boxes
        else if (receipts >= 0 .and. receipts /= size(origins, 2)) then
            list%mistake = bad_origins
        end if
    end subroutine

    !> Whether an array may be unbounded, and nothing in the put says that it is empty: not `empty`, not its offsets,
    !> which the library checks against its length, and not another array that surely has no samples.
    logical function is_in_doubt(list, empty)
        type(field_list), intent(in) :: list
        logical, intent(in), optional :: empty
        logical :: has_no_rows, is_ragged
        integer :: at
        is_in_doubt = .false.
        if (present(empty)) then
            if (empty) return
        end if
        do at = 1, list%count
            has_no_rows = list%fields(at)%ndim > 0 .and. list%fields(at)%shape(1) == 0
            is_ragged = c_associated(list%fields(at)%offsets)
            if (list%may_be_unbounded(at)) then
                is_in_doubt = is_in_doubt .or. .not. (has_no_rows .and. is_ragged)
            else if (has_no_rows .and. .not. is_ragged) then
                is_in_doubt = .false.
                return
            end if
        end do
    end function

    !> Blank unless the fields have a fault that the C library could not see.
    function mistake_in(list, component_axes) result(mistake)
        type(field_list), intent(in) :: list
        integer, intent(in), optional :: component_axes(:)
        character(len(fixes)) :: mistake
        mistake = fixes(list%mistake)
        if (list%mistake /= none .or. .not. present(component_axes)) return
        if (size(component_axes) /= list%count) mistake = fixes(bad_components)
    end function
end module

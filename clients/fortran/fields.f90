!> Describes a Fortran array to the C library.
!>
!> The axes are reversed, as HDF5 and netCDF do: `tiles(32, 16, n)` is `[n, 16, 32]` in C and in the trainer, and no
!> value moves. A field outlives the call that makes it, so its array is best taken as a pointer. The compiler then
!> accepts only an array with the TARGET or POINTER attribute, and never passes a temporary copy.
!>
!> gfortran 12 cannot pass `particles%x` so. To a Fortran procedure it gives the address of `particles`, and for a
!> BIND(C) one it moves the simulation's own `particles` on to `x`, for good. It is right only where it passes a
!> temporary, which descriptor.c then keeps until the put. journal/bugs/bug-410-fortran-components.md has what was tried.
!> That form also takes a function's result, which freed.c sees go.
#ifdef PASSES_TEMPORARIES
#define ARRAY_ATTRIBUTE target
#else
#define ARRAY_ATTRIBUTE pointer
#endif
module headrace_fields
    use, intrinsic :: iso_c_binding
    use headrace_binding, only: c_field, max_axes
    implicit none
    private
    public :: headrace_field, headrace_scalar, to_c, mistake_in, arrays_exist, copies_are_fresh, free_copies
    public :: numbers_are_unchanged

    integer, parameter :: max_name = 255, max_rank = 15
    integer, parameter :: none = 0, no_array = 1, bad_components = 2, bad_offsets = 3, bad_scalar = 4, no_memory = 5
    integer, parameter :: unsure_address = 6
    character(*), parameter :: fixes(none:unsure_address) = [character(110) :: "", &
        "Give each field an array that exists: allocate it, or associate its pointer.", &
        "Give `component_axes` as 0 or more, and fewer than the array has.", &
        "Give `offsets` as a contiguous array, with one more entry than samples.", &
        "Give a scalar as a real, complex, logical or integer value of 4 or 8 bytes.", &
        "Put smaller parts of a component: there is no memory for its copy.", &
        "Put a component in parentheses, as `(x(2:))` or `(transpose(cells%x))`: gfortran may pass a wrong address."]

    type, bind(c) :: headrace_field
        private
        character(kind=c_char) :: name(max_name + 2) = c_null_char  ! with room to be too long, and refused
        character(kind=c_char) :: dtype(5) = c_null_char
        integer(c_int) :: mistake = no_array
        type(c_ptr) :: data = c_null_ptr, offsets = c_null_ptr
        integer(c_int64_t) :: ndim = 0, shape(max_rank) = 0, strides(max_rank) = 0, samples = 0, number = 0
        integer(c_int8_t) :: scalar(16) = 0  ! its bytes, if `data` is null
    end type

    !> With `offsets`, sample i is `array(..., offsets(i) + 1 : offsets(i + 1))`.
    !> With `component_axes`, that many of the last axes are components, as in `u(nx, ny, 3)` or `xv(np, 6)`.
    interface headrace_field
        module procedure of_real32, of_real64, of_complex32, of_complex64, of_int8, of_int16, of_int32, of_int64
    end interface

    interface
        !> False if one of them was freed after its field was made, as a function's allocatable result is.
        logical(c_bool) function arrays_exist(fields, count) bind(c, name="headrace_arrays_exist")
            import
            type(headrace_field), intent(in) :: fields(*)
            integer(c_int), value :: count
        end function

        !> Frees the copies that an earlier step had. False if one of these fields needed such a copy.
        logical(c_bool) function copies_are_fresh(fields, count, step) bind(c, name="headrace_copies_are_fresh")
            import
            type(headrace_field), intent(in) :: fields(*)
            integer(c_int), value :: count
            integer(c_int64_t), value :: step
        end function

        !> False if one of them holds a copy of a single number, and that may no longer be the value that is meant.
        logical(c_bool) function numbers_are_unchanged(fields, count) bind(c, name="headrace_numbers_are_unchanged")
            import
            type(headrace_field), intent(in) :: fields(*)
            integer(c_int), value :: count
        end function

        !> Without BIND(C), so that it gets gfortran's own descriptor.
        subroutine headrace_check_span(field, array, is_unsure)
            import
            type(headrace_field), intent(in) :: field
            type(*), intent(in) :: array(..)
            integer, intent(out) :: is_unsure
        end subroutine

        subroutine free_copies() bind(c, name="headrace_free_copies")
        end subroutine

        type(headrace_field) function headrace_field_of_real32(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            real(c_float), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_real64(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            real(c_double), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_complex32(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            complex(c_float_complex), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_complex64(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            complex(c_double_complex), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_int8(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            integer(c_int8_t), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_int16(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            integer(c_int16_t), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_int32(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            integer(c_int32_t), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function

        type(headrace_field) function headrace_field_of_int64(name, array, offsets, component_axes) bind(c)
            import
            character(*, c_char), intent(in) :: name
            integer(c_int64_t), pointer, intent(in) :: array(..)
            integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
            integer(c_int), intent(in), optional :: component_axes
        end function
    end interface

contains

    !> gfortran passes no temporary for a pointer to a component if another procedure associated it. A section of it
    !> then has a wrong address, and cannot be told from the whole. Nor does it for the `transpose` of a component,
    !> which has the address of the first record.
    subroutine check_address(field, array)
        type(headrace_field), intent(inout) :: field
        type(*), intent(in) :: array(..)
#ifdef PASSES_TEMPORARIES
        integer :: is_unsure
        if (field%mistake /= none .or. rank(array) == 0) return
        call headrace_check_span(field, array, is_unsure)
        if (is_unsure /= 0 .and. all(field%shape(:field%ndim) > 0)) field%mistake = unsure_address
#endif
    end subroutine

    type(headrace_field) function of_real32(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        real(c_float), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_real32(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_real64(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        real(c_double), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_real64(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_complex32(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        complex(c_float_complex), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_complex32(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_complex64(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        complex(c_double_complex), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_complex64(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_int8(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        integer(c_int8_t), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_int8(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_int16(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        integer(c_int16_t), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_int16(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_int32(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        integer(c_int32_t), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_int32(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    type(headrace_field) function of_int64(name, array, offsets, component_axes) result(field)
        character(*), intent(in) :: name
        integer(c_int64_t), ARRAY_ATTRIBUTE, intent(in) :: array(..)
        integer(c_int64_t), pointer, intent(in), optional :: offsets(:)
        integer, intent(in), optional :: component_axes
        field = headrace_field_of_int64(name, array, offsets, component_axes)
        call check_address(field, array)
    end function

    !> One number, such as the time, to arrive with each sample of a put. It is copied, so it may be an expression.
    type(headrace_field) function headrace_scalar(name, value) result(field)
        character(*), intent(in) :: name
        class(*), intent(in) :: value
        integer :: length
        length = min(len_trim(name), max_name + 1)
        field%name(:length) = transfer(name(:length), field%name, length)
        field%mistake = bad_scalar
        select type (value)
        type is (real(c_float))
            call keep("<f4", transfer(value, field%scalar))
        type is (real(c_double))
            call keep("<f8", transfer(value, field%scalar))
        type is (complex(c_float_complex))
            call keep("<c8", transfer(value, field%scalar))
        type is (complex(c_double_complex))
            call keep("<c16", transfer(value, field%scalar))
        type is (integer(c_int32_t))
            call keep("<i4", transfer(value, field%scalar))
        type is (integer(c_int64_t))
            call keep("<i8", transfer(value, field%scalar))
        type is (logical)
            call keep("|b1", [merge(1_c_int8_t, 0_c_int8_t, value)])
        end select
    contains
        subroutine keep(dtype, bytes)
            character(*), intent(in) :: dtype
            integer(c_int8_t), intent(in) :: bytes(:)
            field%dtype(:len(dtype)) = transfer(dtype, field%dtype, len(dtype))
            field%scalar(:size(bytes)) = bytes
            field%mistake = none
        end subroutine
    end function

    !> Blank unless a field has a fault that C could not see.
    function mistake_in(fields) result(mistake)
        type(headrace_field), intent(in) :: fields(:)
        character(len(fixes)) :: mistake
        mistake = fixes(max(none, maxval(fields%mistake)))
    end function

    !> It points into `field`.
    type(c_field) function to_c(field)
        type(headrace_field), intent(in), target :: field
        to_c = c_field(c_loc(field%name), c_loc(field%dtype), field%data, field%ndim, field%shape(:max_axes), &
                       c_loc(field%strides), field%offsets, field%samples)
        if (.not. c_associated(field%data)) to_c%data = c_loc(field%scalar)
    end function
end module

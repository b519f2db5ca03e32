!> headrace.h, word for word. Simulations use the module `headrace` instead.
module headrace_binding
    use, intrinsic :: iso_c_binding
    implicit none

    integer(c_int), parameter :: abi = 6, finished = 1, aborted = 2, repeat_edge = 1, whole_axis = 2, unplaced_axis = 3
    integer, parameter :: max_axes = 8, any_rank = -1, any_member = -1, no_part = -1
    integer, parameter :: HEADRACE_OK = 0, HEADRACE_BAD_ARGUMENT = 1, HEADRACE_BAD_RUN = 2, &
                          HEADRACE_WRONG_VERSION = 3, HEADRACE_NOT_OPEN = 4, HEADRACE_NO_RESOURCES = 5

    type, bind(c) :: c_field
        type(c_ptr) :: name, dtype, data
        integer(c_int64_t) :: ndim, shape(max_axes)
        type(c_ptr) :: strides, offsets
        integer(c_int64_t) :: samples
    end type

    type, bind(c) :: c_declaration
        integer(c_int64_t) :: mesh_axes = 0
        integer(c_int64_t), dimension(max_axes) :: tile = 0, halo = 0, ghosts = 0, periodic = 0, origin = 0
        integer(c_int64_t) :: bunch = 0, target_after = 0
        type(c_ptr) :: attributes = c_null_ptr, match = c_null_ptr, axes = c_null_ptr
        integer(c_int64_t) :: targets = 0, edge = 0
        integer(c_int64_t) :: domain(max_axes) = 0, coarsen = 0
        type(c_ptr) :: shared = c_null_ptr
        integer(c_int64_t) :: max_weight = 0
        type(c_ptr) :: particles = c_null_ptr
        integer(c_int64_t) :: cells_reversed = 1
    end type

    type, bind(c) :: headrace_receipt
        integer(c_int64_t) :: rank = 0, incarnation = 0, step = 0, offered = 0, kept = 0
        integer(c_int64_t) :: dropped_deadline = 0, dropped_ring_full = 0, dropped_run_ended = 0, dropped_keep_rate = 0
        integer(c_int64_t) :: start = 0, stride = 0, serial = 0, slot = 0, first = 0
    end type

    interface
        integer(c_int) function c_open(abi, out, run, member, rank, node) bind(c, name="headrace_open_member_abi")
            import :: c_char, c_int, c_int64_t, c_ptr
            integer(c_int), value :: abi
            type(c_ptr), intent(out) :: out
            character(kind=c_char), intent(in) :: run(*), node(*)
            integer(c_int64_t), value :: member, rank
        end function

        integer(c_int64_t) function c_member(out) bind(c, name="headrace_member")
            import :: c_int64_t, c_ptr
            type(c_ptr), value :: out
        end function

        integer(c_int) function c_reserve(out, bytes) bind(c, name="headrace_reserve")
            import :: c_int, c_int64_t, c_ptr
            type(c_ptr), value :: out
            integer(c_int64_t), value :: bytes
        end function

        integer(c_int) function c_forget(out, first, last) bind(c, name="headrace_forget")
            import :: c_int, c_int64_t, c_ptr
            type(c_ptr), value :: out
            integer(c_int64_t), value :: first, last
        end function

        integer(c_int) function c_declare(out, kind, declaration) bind(c, name="headrace_declare")
            import :: c_char, c_declaration, c_int, c_ptr
            type(c_ptr), value :: out
            character(kind=c_char), intent(in) :: kind(*)
            type(c_declaration), intent(in) :: declaration
        end function

        integer(c_int) function c_wants(out, step, kind, wants) bind(c, name="headrace_wants")
            import :: c_bool, c_char, c_int, c_int64_t, c_ptr
            type(c_ptr), value :: out
            integer(c_int64_t), value :: step
            character(kind=c_char), intent(in) :: kind(*)
            logical(c_bool), intent(out) :: wants
        end function

        integer(c_int) function c_put(out, step, kind, part, origin, origin_axes, fields, field_count, receipt) &
            bind(c, name="headrace_put_part")
            import :: c_field, c_int, c_int64_t, c_ptr, headrace_receipt
            type(c_ptr), value :: out
            integer(c_int64_t), value :: step, part
            type(c_ptr), value :: kind, origin
            type(c_field), intent(in) :: fields(*)
            integer(c_int), value :: origin_axes, field_count
            type(headrace_receipt), intent(out) :: receipt
        end function

        integer(c_int) function c_put_boxes(out, step, kind, part, boxes, origins, origin_axes, fields, field_count, &
                                            receipts) bind(c, name="headrace_put_boxes")
            import :: c_field, c_int, c_int64_t, c_ptr, headrace_receipt
            type(c_ptr), value :: out, kind
            integer(c_int64_t), value :: step, part, boxes
            integer(c_int64_t), intent(in) :: origins(*)
            type(c_field), intent(in) :: fields(*)
            integer(c_int), value :: origin_axes, field_count
            type(headrace_receipt), intent(inout), optional :: receipts(*)
        end function

        logical(c_bool) function c_staged(out, receipt) bind(c, name="headrace_staged")
            import :: c_bool, c_ptr, headrace_receipt
            type(c_ptr), value :: out
            type(headrace_receipt), intent(in) :: receipt
        end function

        pure integer(c_int64_t) function c_index(receipt, priority) bind(c, name="headrace_index")
            import :: c_int64_t, headrace_receipt
            type(headrace_receipt), intent(in) :: receipt
            integer(c_int64_t), value :: priority
        end function

        integer(c_int) function c_close(out, how) bind(c, name="headrace_close")
            import :: c_int, c_ptr
            type(c_ptr), value :: out
            integer(c_int), value :: how
        end function

        subroutine c_free(out) bind(c, name="headrace_free")
            import :: c_ptr
            type(c_ptr), value :: out
        end subroutine

        type(c_ptr) function c_message() bind(c, name="headrace_message")
            import :: c_ptr
        end function

        integer(c_size_t) function c_length(text) bind(c, name="strlen")
            import :: c_ptr, c_size_t
            type(c_ptr), value :: text
        end function
    end interface
end module

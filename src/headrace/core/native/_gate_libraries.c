/* A part of the gate: tells which library makes a call. */
#include "_gate.h"

static const char SST_MARK[] = "failure in CMsockets"; /* by its text, as it may be linked into anything */

const ElfW(Phdr) *segment_at(const struct dl_phdr_info *object, ElfW(Word) type, ElfW(Addr) address) {
    for (const ElfW(Phdr) *each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; each++)
        if (each->p_type == type && address - object->dlpi_addr - each->p_vaddr < each->p_memsz) return each;
    return NULL;
}

bool is_pytorch(const struct dl_phdr_info *object) {
    const char *name = basename(object->dlpi_name);
    return strstr(name, "libtorch") || strstr(name, "libgloo") || strstr(name, "libnccl") ||
           strstr(name, "librccl") || strstr(name, "libuv.");
}

bool has_sst(const struct dl_phdr_info *object) {
    static const void *with, *without; /* the latest of each, since a search may take milliseconds */
    if (object->dlpi_phdr == with || object->dlpi_phdr == without) return object->dlpi_phdr == with;
    for (const ElfW(Phdr) *each = object->dlpi_phdr; each < object->dlpi_phdr + object->dlpi_phnum; each++) {
        if (each->p_type != PT_LOAD || (each->p_flags & (PF_R | PF_W)) != PF_R) continue;
        void *text = (void *)(object->dlpi_addr + each->p_vaddr);
        void *found = memmem(text, each->p_filesz, SST_MARK, strlen(SST_MARK));
        if (found && found != SST_MARK) return (with = object->dlpi_phdr);
    }
    without = object->dlpi_phdr;
    return false;
}

typedef struct {
    ElfW(Addr) address;
    object_test *test;
} search;

static int test_if_there(struct dl_phdr_info *object, size_t size, void *wanted) {
    const search *its = wanted;
    return !segment_at(object, PT_LOAD, its->address) ? 0 : its->test(object) ? 1 : -1;
}

bool is_from(ElfW(Addr) caller, object_test *test) {
    return dl_iterate_phdr(test_if_there, &(search){caller, test}) > 0;
}

#include "toml.h"

#include <stdlib.h>
#include <string.h>

#define BYTE_ORDER_MARK "\xEF\xBB\xBF"
#define BLANKS " \t\r\n"
#define BARE_KEY "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789_-"

typedef struct {
    const char *at;
    TomlPath path;
    TomlVisitor *visit;
    void *context;
} Walk;

static void skip_blanks(Walk *walk) {
    while (*(walk->at += strspn(walk->at, BLANKS)) == '#') walk->at += strcspn(walk->at, "\n");
}

static bool eat(Walk *walk, char mark) {
    skip_blanks(walk);
    if (*walk->at != mark) return false;
    walk->at++;
    return true;
}

static bool take_text(Walk *walk, size_t length, char *text) {
    if (!length || length >= TOML_TEXT_BYTES) return false;
    *(char *)mempcpy(text, walk->at, length) = 0;
    walk->at += length;
    return true;
}

static char *write_utf8(char *to, unsigned long code) {
    int following = (code >= 0x80) + (code >= 0x800) + (code >= 0x10000);
    *to++ = (char)(following ? 0xFF80u >> following | code >> 6 * following : code);
    while (following--) *to++ = (char)(0x80 | (code >> 6 * following & 0x3F));
    return to;
}

/* After a backslash. Returns the end of what it wrote, or NULL. */
static char *unescape(Walk *walk, char *to) {
    static const char letters[] = "btnfr\"\\", meanings[] = "\b\t\n\f\r\"\\";
    char letter = *walk->at, hex[9] = "";
    const char *simple = letter ? strchr(letters, letter) : NULL;
    size_t digits = letter == 'u' ? 4 : letter == 'U' ? 8 : 0;
    if (!simple && (!digits || strspn(walk->at + 1, "0123456789abcdefABCDEF") < digits)) return NULL;
    memcpy(hex, walk->at + 1, digits);
    walk->at += 1 + digits;
    return write_utf8(to, simple ? (unsigned long)meanings[simple - letters] : strtoul(hex, NULL, 16));
}

static bool read_quoted_key(Walk *walk, char *key) {
    char quote = *walk->at++, *to = key;
    while (*walk->at != quote) {
        if (!*walk->at || to - key > TOML_TEXT_BYTES - 8) return false;
        char letter = *walk->at++;
        if (letter != '\\' || quote == '\'') *to++ = letter;
        else if (!(to = unescape(walk, to))) return false;
    }
    *to = 0;
    walk->at++;
    return true;
}

static bool at_quote(const Walk *walk) { return *walk->at == '"' || *walk->at == '\''; }

static bool extend_path(Walk *walk) {
    do {
        if (walk->path.depth == TOML_DEPTH) return false;
        char *key = walk->path.keys[walk->path.depth++];
        skip_blanks(walk);
        if (!(at_quote(walk) ? read_quoted_key(walk, key) : take_text(walk, strspn(walk->at, BARE_KEY), key)))
            return false;
    } while (eat(walk, '.'));
    return true;
}

static bool read_string(Walk *walk, char *text) {
    const char quote[] = {*walk->at, 0};
    size_t fence = strspn(walk->at, quote) >= 3 ? 3 : 1;
    char *to = text, *full = text + TOML_TEXT_BYTES - 8;
    walk->at += fence;
    walk->at += *walk->at == '\r'; /* a long string's first line break is no part of it */
    walk->at += *walk->at == '\n';
    while (strspn(walk->at, quote) != fence) { /* a long string may end in quotes of its own */
        if (!*walk->at) return false;
        char letter = *walk->at++;
        if (letter != '\\' || *quote == '\'') *to = letter, to += letter != '\r';
        else if (strspn(walk->at, BLANKS)) walk->at += strspn(walk->at, BLANKS);
        else if (!(to = unescape(walk, to))) return false;
        if (to > full) to = full;
    }
    *to = 0;
    walk->at += fence;
    return true;
}

static bool read_pair(Walk *walk, int nesting);

static bool read_value(Walk *walk, int nesting) {
    char end = eat(walk, '[') ? ']' : eat(walk, '{') ? '}' : 0;
    if (end) {
        while (!eat(walk, end)) {
            if (nesting == TOML_DEPTH || !(end == ']' ? read_value : read_pair)(walk, nesting + 1))
                return false;
            eat(walk, ',');
        }
        return true;
    }
    char value[TOML_TEXT_BYTES] = "";
    bool is_string = at_quote(walk);
    bool read = is_string ? read_string(walk, value) : take_text(walk, strspn(walk->at, BARE_KEY "+.:"), value);
    return read && walk->visit(walk->context, &walk->path, is_string ? "" : value, is_string ? value : "");
}

static bool read_pair(Walk *walk, int nesting) {
    int depth = walk->path.depth;
    bool read = extend_path(walk) && eat(walk, '=') && read_value(walk, nesting);
    walk->path.depth = depth;
    return read;
}

static bool read_line(Walk *walk) {
    if (!eat(walk, '[')) return read_pair(walk, 0);
    walk->path.depth = 0;
    return extend_path(walk) && eat(walk, ']');
}

int hr_walk_toml(const char *text, TomlVisitor *visit, void *context) {
    if (!strncmp(text, BYTE_ORDER_MARK, strlen(BYTE_ORDER_MARK))) text += strlen(BYTE_ORDER_MARK);
    Walk walk = {.at = text, .visit = visit, .context = context};
    for (skip_blanks(&walk); *walk.at; skip_blanks(&walk)) {
        if (read_line(&walk)) continue;
        int line = 1;
        while (text < walk.at) line += *text++ == '\n';
        return line;
    }
    return 0;
}

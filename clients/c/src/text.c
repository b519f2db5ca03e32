#include "text.h"

#include <stdlib.h>
#include <string.h>

#include "common.h"

#define DIGITS "0123456789"
enum { MAX_NESTING = 32, MAX_DIGITS = 200 };

static bool is_utf8(const char *text) {
    static const uint32_t least[] = {0, 0x80, 0x800, 0x10000};
    for (const unsigned char *at = (const unsigned char *)text; *at;) {
        uint32_t code = *at++;
        if (code < 0x80) continue;
        if (code < 0xC0 || code >= 0xF8) return false;
        int following = 1 + (code >= 0xE0) + (code >= 0xF0);
        code &= 0x3Fu >> following;
        for (int i = 0; i < following; i++) {
            if ((*at & 0xC0) != 0x80) return false;
            code = code << 6 | (*at++ & 0x3F);
        }
        if (code < least[following] || code > 0x10FFFF || (code >= 0xD800 && code < 0xE000)) return false;
    }
    return true;
}

bool hr_is_name(const char *text) { return text && *text && strlen(text) <= MAX_NAME_BYTES && is_utf8(text); }

bool hr_is_plain_name(const char *text) {
    if (!hr_is_name(text)) return false;
    while ((unsigned char)*text >= ' ' && *text != '"' && *text != '\\') text++;
    return !*text;
}

/* Each of these moves `*at` past what it accepts. */

static bool eat(const char **at, const char *word) {
    *at += strspn(*at, " \t\r\n");
    if (strncmp(*at, word, strlen(word))) return false;
    *at += strlen(word);
    return true;
}

/* One \uXXXX, or -1. */
static long eat_code(const char **at) {
    char hex[5] = "";
    if (strncmp(*at, "\\u", 2) || strspn(*at + 2, DIGITS "abcdefABCDEF") < 4) return -1;
    memcpy(hex, *at + 2, 4);
    *at += 6;
    return strtol(hex, NULL, 16);
}

static bool eat_string(const char **at) {
    if (!eat(at, "\"")) return false;
    while (**at != '"') {
        if ((unsigned char)**at < ' ') return false;
        if (**at != '\\') *at += 1;
        else if ((*at)[1] && strchr("\"\\/bfnrt", (*at)[1])) *at += 2;
        else {
            long code = eat_code(at), half = code & ~0x3FF;
            if (code < 0 || half == 0xDC00 || (half == 0xD800 && (eat_code(at) & ~0x3FF) != 0xDC00))
                return false;
        }
    }
    return eat(at, "\"");
}

static bool eat_digits(const char **at) {
    size_t count = strspn(*at, DIGITS);
    *at += count;
    return count && count <= MAX_DIGITS;
}

static bool eat_number(const char **at) {
    eat(at, "-");
    const char *first = *at;
    if (!eat_digits(at) || (*first == '0' && *at - first > 1)) return false;
    long whole_digits = *at - first;
    if (**at == '.' && (++*at, !eat_digits(at))) return false;
    if (**at != 'e' && **at != 'E') return true;
    const char *exponent = ++*at;
    *at += **at == '+' || **at == '-';
    return eat_digits(at) &&
           strtol(exponent, NULL, 10) <= 308 - whole_digits; /* so that it is a finite double */
}

static bool eat_value(const char **at, int nesting) {
    const char *end = eat(at, "{") ? "}" : eat(at, "[") ? "]" : NULL;
    if (!end)
        return **at == '"' ? eat_string(at)
                           : eat(at, "true") || eat(at, "false") || eat(at, "null") || eat_number(at);
    if (eat(at, end)) return true;
    do {
        if (*end == '}' && !(eat_string(at) && eat(at, ":"))) return false;
        if (nesting == MAX_NESTING || !eat_value(at, nesting + 1)) return false;
    } while (eat(at, ","));
    return eat(at, end);
}

bool hr_is_json_object(const char *text) {
    return eat(&text, "") && *text == '{' && is_utf8(text) && eat_value(&text, 0) && eat(&text, "") && !*text;
}
